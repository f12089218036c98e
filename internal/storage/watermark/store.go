package watermark

import (
	"encoding/binary"
	"fmt"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

const (
	currentMarkName = "high-water-mark"
	revokedMarkName = "revoked-high-water-mark"
)

// directory has small files, each of a fixed size. Its methods are safe for concurrent use.
type directory interface {
	// readFile returns nil for a missing file.
	readFile(name string) ([]byte, error)
	writeFile(name string, data []byte) error
	// removeFile accepts a missing file.
	removeFile(name string) error
	close() error
}

// Store has the marks of one node. A nil *Store has none, and discards writes. SaveDiskEpochs may run concurrently with
// the other methods.
type Store struct {
	files  directory
	buffer [markSize]byte
	// format4Directory is empty, or the source of ImportMark.
	format4Directory string
}

func (s *Store) readMark(name string) (*HighWaterMark, error) {
	data, err := s.files.readFile(name)
	return decodeMark(data), err
}

// SelectMark returns the mark by which a log with incarnation is judged, or nil. Without canProve, it can only show a loss.
func (s *Store) SelectMark(incarnation LogIncarnation) (mark *HighWaterMark, canProve bool, err error) {
	if s == nil {
		return nil, false, nil
	}
	current, err := s.readMark(currentMarkName)
	if err != nil || current != nil && (current.Incarnation == incarnation || !current.IsProvisional) {
		return current, true, err
	}
	revoked, err := s.readMark(revokedMarkName)
	return revoked, false, err
}

// HasRevokedMark reports whether an earlier incarnation may have served clients since this machine's boot.
func (s *Store) HasRevokedMark() (bool, error) {
	if s == nil {
		return false, nil
	}
	revoked, err := s.readMark(revokedMarkName)
	return revoked != nil, err
}

// SaveMark replaces the current mark, with one system call.
func (s *Store) SaveMark(mark HighWaterMark) error {
	if s == nil {
		return nil
	}
	return s.files.writeFile(currentMarkName, mark.append(s.buffer[:0]))
}

// Revoke keeps the current mark from proving a disk. It can still show a loss.
func (s *Store) Revoke() error {
	if s == nil {
		return nil
	}
	current, err := s.readMark(currentMarkName)
	if current != nil && !current.IsProvisional {
		err = s.files.writeFile(revokedMarkName, current.append(nil))
	}
	if err != nil {
		return err
	}
	return s.files.removeFile(currentMarkName)
}

// AnnounceIncarnation precedes the first write of a new incarnation, so that a crash before or after it leaves the same evidence.
func (s *Store) AnnounceIncarnation(incarnation LogIncarnation) error {
	if err := s.Revoke(); err != nil {
		return err
	}
	return s.SaveMark(HighWaterMark{Incarnation: incarnation, IsProvisional: true})
}

// DiskEpochs has a number for each member of a group; see raftlog.ReplicaState.
type DiskEpochs = [layout.ReplicaCount]raftlog.DiskEpoch

type savedEpochs struct {
	Incarnation LogIncarnation
	Epochs      DiskEpochs
}

func formatEpochsName(group layout.GroupID) string { return fmt.Sprint("disk-epochs-", group) }

// SaveDiskEpochs serves a node that cannot write its log. The epochs are lost only together with the mark, and the
// recovery that follows learns them again.
func (s *Store) SaveDiskEpochs(incarnation LogIncarnation, group layout.GroupID, epochs DiskEpochs) error {
	if s == nil {
		return nil
	}
	data, err := binary.Append(nil, byteOrder, savedEpochs{incarnation, epochs})
	if err != nil {
		return err
	}
	return s.files.writeFile(formatEpochsName(group), data)
}

// LoadDiskEpochs returns zeros unless SaveDiskEpochs has succeeded for incarnation and group.
func (s *Store) LoadDiskEpochs(incarnation LogIncarnation, group layout.GroupID) (DiskEpochs, error) {
	if s == nil {
		return DiskEpochs{}, nil
	}
	var saved savedEpochs
	data, err := s.files.readFile(formatEpochsName(group))
	if _, decodeErr := binary.Decode(data, byteOrder, &saved); decodeErr != nil || saved.Incarnation != incarnation {
		return DiskEpochs{}, err
	}
	return saved.Epochs, err
}

// Close keeps the marks for the next process.
func (s *Store) Close() error {
	if s == nil {
		return nil
	}
	return s.files.close()
}
