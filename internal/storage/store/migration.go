package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/background"
	"heathmoor.example/checkoutdb/internal/storage/format1"
)

// ConvertFunc reads the rows and the metadata of format version 1, and supplies those of the current version.
// old and put may end the call by a panic, which must not be recovered.
type ConvertFunc func(old state.Reader, metadata []byte, put state.PutFunc) (newMetadata []byte, err error)

// MigrateStore converts a group's store if it has format version 1, which it leaves unchanged until the new one is
// durable. A damaged store is not converted, so it opens without a manifest and needs a snapshot.
// onProgress is called every second. Calls for different groups may overlap.
func (d *Directory) MigrateStore(ctx context.Context, groupName string, convert ConvertFunc, onProgress func(percent int)) error {
	path := d.getPath(stateDirectoryName, groupName)
	names, err := d.fileSystem.List(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	databaseName := format1.FindDatabase(names)
	if databaseName == "" || hasManifest(names) {
		return nil
	}
	defer d.reserveMigrationSpace(filepath.Join(path, databaseName))()
	logger, start := d.options.Logger.With("group", groupName), time.Now()
	logger.Info("migrating a store", "from_version", 1, "to_version", formatVersion)
	err = d.BuildStore(ctx, groupName, func(put state.PutFunc) (checkpoint state.Checkpoint, err error) {
		old, err := format1.Open(d.fileSystem, filepath.Join(path, databaseName), abandonOnError)
		if err != nil {
			return checkpoint, err
		}
		defer old.Close()
		var reporter sync.WaitGroup
		defer reporter.Wait()
		reporting, stopReporting := context.WithCancel(ctx)
		defer stopReporting()
		reporter.Go(func() {
			for background.Sleep(reporting, time.Second) == nil {
				onProgress(old.GetReadPercent())
			}
		})
		checkpoint = old.ReadCheckpoint()
		checkpoint.Metadata, err = convert(old, checkpoint.Metadata, put)
		return checkpoint, err
	})
	switch {
	case errors.Is(err, format1.ErrDamaged):
		logger.Error("a damaged store cannot be migrated; it is kept until a snapshot replaces it", "error", err)
	case err != nil:
		return fmt.Errorf("migrate group %s (its data is unchanged, and the next start tries again): %w", groupName, err)
	default:
		logger.Info("store migrated", "duration", time.Since(start))
	}
	return nil
}
