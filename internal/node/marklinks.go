package node

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"heathmoor.example/checkoutdb/internal/storage/wal"
)

// markLinkFileName is in a mark directory. The file has the path of the directory that replaced it, or its own path.
// An old disk has an old markPathFileName, so only these links lead to the latest mark.
const markLinkFileName = "mark-link"

func trimGeneration(name string) string { return strings.TrimRightFunc(name, unicode.IsDigit) }

// isOwnMarkDirectory reports whether directory belongs to this node and to the boot of markDirectory.
func (n *node) isOwnMarkDirectory(directory, markDirectory string) bool {
	return filepath.IsAbs(directory) && filepath.IsAbs(markDirectory) && !n.isOwnedByOtherNode(directory) &&
		trimGeneration(filepath.Base(directory)) == trimGeneration(filepath.Base(markDirectory))
}

// followMarkLinks returns directory and its successors, the latest last. Those of earlier releases have no link, and are omitted.
func (n *node) followMarkLinks(directory, markDirectory string) (chain []string) {
	for n.isOwnMarkDirectory(directory, markDirectory) && !slices.Contains(chain, directory) {
		next, err := os.ReadFile(filepath.Join(directory, markLinkFileName))
		if err != nil {
			break
		}
		chain, directory = append(chain, directory), string(next)
	}
	return chain
}

// copyLatestMark gives markDirectory the evidence of the directory that this node used last.
// previous is the directory that the disk names. isSuperseded means that the node has since served from another directory.
func (n *node) copyLatestMark(previous, markDirectory string) (isSuperseded bool, err error) {
	chain := n.followMarkLinks(markDirectory, markDirectory)
	if len(chain) == 0 {
		chain = n.followMarkLinks(previous, markDirectory)
	}
	n.markDirectory, n.linkedMarkDirectories = markDirectory, append(chain, previous, markDirectory)
	if len(chain) == 0 {
		return false, nil
	}
	latest := chain[len(chain)-1]
	isSuperseded = latest != previous && wal.HasServingMark(wal.NewOSFileSystem(latest)) && hasLaterStart(latest, previous)
	if latest != markDirectory {
		err = wal.CopyRevokedMark(wal.NewOSFileSystem(latest), wal.NewOSFileSystem(markDirectory))
	}
	// The links miss a later start in previous if that directory was emptied before it.
	if err == nil && !slices.Contains(chain, previous) && n.isOwnMarkDirectory(previous, markDirectory) &&
		wal.HasServingMark(wal.NewOSFileSystem(previous)) && hasLaterStart(previous, latest) && !hasLaterStart(latest, previous) {
		err = wal.CopyRevokedMark(wal.NewOSFileSystem(previous), wal.NewOSFileSystem(markDirectory))
	}
	return isSuperseded, err
}

// hasLaterStart reports whether the last start in directory followed that in other. A start on an empty disk links no
// directory to its own, so only the links' times have that order. They can be equal if one start wrote both.
func hasLaterStart(directory, other string) bool {
	link, err := os.Stat(filepath.Join(directory, markLinkFileName))
	otherLink, otherErr := os.Stat(filepath.Join(other, markLinkFileName))
	return err == nil && otherErr == nil && !link.ModTime().Before(otherLink.ModTime())
}

// saveMarkLinks must follow the opening of the log, which may discard the mark of an earlier release.
func (n *node) saveMarkLinks() {
	for _, directory := range n.linkedMarkDirectories {
		if n.isOwnMarkDirectory(directory, n.markDirectory) {
			// A directory may be gone or full. Without its link, a start still finds the mark that the disk names.
			_ = os.WriteFile(filepath.Join(directory, markLinkFileName), []byte(n.markDirectory), 0o600)
		}
	}
}
