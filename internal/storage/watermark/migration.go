package watermark

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
)

// The release 47213b0 kept its marks in the run directory, with the provisional flag in a bit of FirstNeeded.
const (
	format4CurrentName    = "wal-mark"
	format4RevokedName    = "wal-mark-earlier"
	format4OwnerName      = "mark-owner"
	format4ProvisionalBit = 1 << 63
)

// findFormat4Directory returns the directory of the marks that 47213b0 has left for start in this boot, or "".
func (m machine) findFormat4Directory(start Start) string {
	directory, identity := start.RunDirectory, start.NodeName+"@"+start.ClusterID
	if owner, _ := os.ReadFile(filepath.Join(directory, format4OwnerName)); string(owner) != identity {
		directory = filepath.Join(directory, identity) // Another node shares the run directory.
	}
	entries, _ := os.ReadDir(directory) // It is usually missing.
	for _, entry := range entries {
		if isMatch, _ := filepath.Match("boot-"+m.bootID+"-generation-*", entry.Name()); isMatch {
			return filepath.Join(directory, entry.Name())
		}
	}
	return ""
}

// readFormat4Mark returns nil if the file is missing or invalid.
func readFormat4Mark(path string) *HighWaterMark {
	var stored struct {
		Incarnation LogIncarnation
		Last        Position
		FirstNeeded uint64
		Checksum    uint32
	}
	data, _ := os.ReadFile(path)
	size, err := binary.Decode(data, byteOrder, &stored)
	if err != nil || stored.Checksum != crc32.Checksum(data[:size-crc32.Size], castagnoli) {
		return nil
	}
	return &HighWaterMark{stored.Incarnation, stored.Last, stored.FirstNeeded &^ format4ProvisionalBit, stored.FirstNeeded&format4ProvisionalBit != 0}
}

// ImportMark takes the mark by which 47213b0 would judge its log with incarnation, unless s has later evidence. The mark
// can show a loss, and proves nothing.
func (s *Store) ImportMark(incarnation LogIncarnation) error {
	if s == nil || s.format4Directory == "" {
		return nil
	}
	if hasRevoked, err := s.HasRevokedMark(); hasRevoked || err != nil {
		return err
	}
	mark := readFormat4Mark(filepath.Join(s.format4Directory, format4CurrentName))
	if mark == nil || mark.IsProvisional && mark.Incarnation != incarnation {
		mark = readFormat4Mark(filepath.Join(s.format4Directory, format4RevokedName))
	}
	if mark == nil || mark.IsProvisional {
		return nil
	}
	return s.files.writeFile(revokedMarkName, mark.append(nil))
}
