package wal

import (
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// ReadLogs returns what Open would recover from files, with the result of GetDamage, and changes no file.
func ReadLogs(files FileSystem, groups []layout.GroupID) (logs map[layout.GroupID]raftlog.GroupLog, damage, err error) {
	log, logs, err := Open(Options{Files: discardingFileSystem{files}, Groups: groups})
	if err != nil {
		return nil, nil, err
	}
	return logs, log.GetDamage(), log.Close()
}

// discardingFileSystem passes reads to its FileSystem and discards writes.
type discardingFileSystem struct{ FileSystem }

func (discardingFileSystem) OpenFile(string, bool) (File, error) { return discardingFile{}, nil }
func (discardingFileSystem) RemoveFile(string) error             { return nil }
func (discardingFileSystem) SyncDirectory() error                { return nil }

type discardingFile struct{}

func (discardingFile) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }
func (discardingFile) Sync() error                               { return nil }
func (discardingFile) Close() error                              { return nil }
