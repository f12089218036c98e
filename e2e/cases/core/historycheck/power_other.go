//go:build !linux

package main

import "errors"

func shutDownFilesystem(string) error { return errors.ErrUnsupported }
