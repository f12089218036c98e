//go:build !linux

package storage

import "errors"

func setDirectIO(uintptr, bool) error { return errors.ErrUnsupported }
