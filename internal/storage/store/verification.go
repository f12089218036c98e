package store

import (
	"cmp"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"

	"heathmoor.example/checkoutdb/internal/storage/background"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

const verificationStepSize = 512 << 10

// SetVerificationSlowdown divides the rate at which all stores reread their files by factor.
func (d *Directory) SetVerificationSlowdown(factor int) { d.verificationSlowdown.Store(int64(factor)) }

func (t *tree) repeatVerification(verify func() error) {
	for background.Sleep(t.ctx, t.directory.budget.verificationInterval) == nil {
		if err := verify(); err != nil && t.ctx.Err() == nil {
			t.directory.options.Logger.Warn("cannot verify a store", "path", t.path, "error", err)
		}
	}
}

// verifyDirectory checks the manifests, and that no file has been deleted.
func (t *tree) verifyDirectory() error {
	if err := t.verifyFileNames(); err != nil {
		return err
	}
	t.commitMutex.Lock()
	defer t.commitMutex.Unlock()
	if t.manifestSequence == 0 {
		return nil
	}
	_, damage, err := t.readManifests()
	if damage != nil {
		t.reportManifestDamage(damage)
	}
	return err
}

// verifyFileNames reports deleted files, which reads would not notice, and recreates a deleted directory.
func (t *tree) verifyFileNames() error {
	v, err := t.acquireVersion(&t.current)
	if err != nil {
		return err
	}
	defer v.release()
	names, listError := t.directory.fileSystem.List(t.path)
	if listError != nil && !sstable.IsDamage(listError) {
		return listError
	}
	slices.Sort(names)
	for _, f := range v.listFiles() {
		if _, exists := slices.BinarySearch(names, f.getName()); !exists {
			_ = f.ReportDamage(errors.New("it has been deleted"))
		}
	}
	if err := t.directory.restoreSmallFiles(); err != nil || !errors.Is(listError, fs.ErrNotExist) {
		return err
	}
	return createDirectory(t.directory.fileSystem, t.path)
}

// verifyFiles checks every byte of the files that exist at its start. It keeps only one of them from being deleted.
func (t *tree) verifyFiles() error {
	var numbers []uint64
	t.visitFiles(func(f *file) { numbers = append(numbers, f.number) })
	// A random order keeps frequent restarts from leaving the same files unchecked.
	rand.Shuffle(len(numbers), func(i, j int) { numbers[i], numbers[j] = numbers[j], numbers[i] })
	getRate := func() float64 {
		return t.directory.budget.verificationRate / float64(max(t.directory.verificationSlowdown.Load(), 1))
	}
	return t.directory.background.RunTask(t.ctx, getRate, func(task *background.Task) error {
		stepSize := 0
		countBytes := func(data []byte) error {
			stepSize += len(data)
			if stepSize < verificationStepSize {
				return nil
			}
			stepSize -= verificationStepSize
			return task.FinishStep(verificationStepSize)
		}
		for _, number := range numbers {
			if f := t.acquireFile(number); f != nil {
				_ = f.ReadVerified(task, countBytes) // It reports damage itself.
				f.release()
			}
		}
		return nil
	})
}

// acquireFile retains the current file with number, or returns nil.
func (t *tree) acquireFile(number uint64) (found *file) {
	t.visitFiles(func(f *file) {
		if f.number == number {
			f.referenceCount.Add(1)
			found = f
		}
	})
	return found
}

func (t *tree) reportManifestDamage(err error) {
	t.manifestDamage.Store(&err)
	t.signalDamage()
}

func (t *tree) signalDamage() { sendSignal(t.damageSignal) }

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// GetDamageSignal returns a channel that receives a value after GetDamage may have changed to an error.
func (t *tree) GetDamageSignal() <-chan struct{} { return t.damageSignal }

// GetDamage describes one piece of known damage that has not been repaired, or returns nil.
func (t *tree) GetDamage() (damage error) {
	if err := t.manifestDamage.Load(); err != nil {
		return *err
	}
	t.visitFiles(func(f *file) { damage = cmp.Or(damage, f.GetDamage()) })
	return damage
}
