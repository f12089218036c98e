package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/storage/background"
	"heathmoor.example/checkoutdb/internal/storage/wal"
)

const (
	damagedLog control.ProblemKind = "damaged_log"
	// markPathFileName is in the data directory. The file has the mark directory of the last process, or is empty.
	markPathFileName = "mark-path"
	// segmentVerificationInterval limits the reads to about 3 MiB/s.
	segmentVerificationInterval = 5 * time.Second
	// verificationPause spreads the reads of a segment, so that no log write queues behind all of them.
	verificationPause = 50 * time.Millisecond
)

// switchMarkDirectory revokes the marks of earlier generations and, if the previous process had another mark directory or
// none, both of theirs. A mark that does not follow the log's writes would later prove an old copy of the disk.
func (n *node) switchMarkDirectory(markDirectory string, options *wal.Options) error {
	if err := inheritMarks(markDirectory); err != nil {
		return fmt.Errorf("move the mark of an earlier generation to %s: %w", markDirectory, err)
	}
	previous, err := os.ReadFile(filepath.Join(n.DataDirectory, markPathFileName))
	isUnreadable := errors.Is(err, syscall.EIO)
	if isUnreadable {
		n.Logger.Error("replacing a corrupt file", "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	isSuperseded, err := n.copyLatestMark(string(previous), markDirectory)
	if err != nil {
		return fmt.Errorf("copy the mark of the last run directory to %s: %w", markDirectory, err)
	}
	if string(previous) == markDirectory && !isUnreadable {
		return nil
	}
	if n.isOwnedByOtherNode(string(previous)) {
		previous = nil
	}
	for _, directory := range []string{string(previous), markDirectory} {
		if !filepath.IsAbs(directory) {
			continue
		}
		if err := wal.RevokeMark(wal.NewOSFileSystem(directory)); err != nil {
			return fmt.Errorf("invalidate the proof of the disk in the run directory: %w", err)
		}
	}
	if filepath.IsAbs(string(previous)) && !isSuperseded { // A superseded mark would hide the later one.
		options.PreviousRunFiles = wal.NewOSFileSystem(string(previous))
	}
	n.unsavedMarkPath = &markDirectory
	if markDirectory != "" {
		options.SaveMarkPath = n.saveMarkPath
	}
	return nil
}

// finishMarkSwitch must follow the opening of the log, so that a start which fails earlier finds the previous mark again.
func (n *node) finishMarkSwitch() error {
	n.saveMarkLinks()
	if err := n.saveMarkPath(); !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	return nil // A rebooted group needs this member's report, and verifyLog repeats the write.
}

// saveMarkPath writes unsavedMarkPath, if any. Until then, the old or a torn path only makes a start revoke the mark again.
func (n *node) saveMarkPath() error {
	n.markPathMutex.Lock()
	defer n.markPathMutex.Unlock()
	if n.unsavedMarkPath == nil {
		return nil
	}
	err := n.directory.OverwriteFile(markPathFileName, []byte(*n.unsavedMarkPath))
	if err == nil && n.log.AsyncLog != nil {
		err = n.log.ReleasePreviousMark()
	}
	if err == nil {
		n.unsavedMarkPath = nil
	}
	return err
}

// isOwnedByOtherNode reports whether another node has claimed the run directory of markDirectory, and so owns its mark.
func (n *node) isOwnedByOtherNode(markDirectory string) bool {
	owner, _ := os.ReadFile(filepath.Join(filepath.Dir(markDirectory), ownerFileName)) // After an error, revoking is the safe choice.
	return len(owner) > 0 && string(owner) != n.getMarkOwner()
}

// inheritMarks creates markDirectory from that of another generation in this boot, whose mark can still show a loss.
func inheritMarks(markDirectory string) error {
	if _, err := os.Stat(markDirectory); markDirectory == "" || !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	runDirectory, name := filepath.Split(markDirectory)
	entries, err := os.ReadDir(runDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if path := filepath.Join(runDirectory, entry.Name()); trimGeneration(entry.Name()) == trimGeneration(name) {
			if err := wal.RevokeMark(wal.NewOSFileSystem(path)); err != nil {
				return err
			}
			return os.Rename(path, markDirectory)
		}
	}
	return nil
}

// verifyLog reports the damage that the log had at the start, and then finds and repairs new damage until ctx ends.
func (n *node) verifyLog(ctx context.Context) {
	if n.log.AsyncLog == nil {
		return
	}
	if err := n.log.GetDamage(); err != nil {
		n.reportLogDamage(err, "the replicas recover the lost entries from their groups")
	}
	verifier := n.log.NewVerifier()
	verifier.Pause = func() { _ = background.Sleep(ctx, verificationPause) }
	nameTicks, segmentTicks := time.Tick(time.Second), time.Tick(segmentVerificationInterval)
	for {
		var err error
		select {
		case <-ctx.Done():
			return
		case <-nameTicks:
			_ = n.saveMarkPath() // The log reports a full disk.
			err = verifier.VerifyNames()
		case <-segmentTicks:
			err = verifier.VerifyNextSegment()
		}
		if err != nil {
			n.reportLogDamage(err, "the node writes its entries again from memory")
			n.router.post(message.ReplicationPort, replication.RewriteLog{})
		}
	}
}

// reportLogDamage records a problem for the life of the process. A repair that stalls is reported by its replica or as a storage error.
func (n *node) reportLogDamage(cause error, repair string) {
	detail := fmt.Sprintf("the log in %s was damaged (%v); %s; check the disk", n.directory.GetLogDirectory(), cause, repair)
	n.problems.Set(control.Problem{Kind: damagedLog, Detail: detail, IsRepaired: true})
}
