//go:build !linux

package netns

import (
	"context"
	"errors"
	"os"
)

// ErrUnavailable says that this machine cannot create network namespaces.
var ErrUnavailable = errors.New("network namespaces are not available; run this on Linux")

// Isolated reports false.
func Isolated() bool { return false }

// Isolate returns ErrUnavailable.
func Isolate(context.Context, []string) error { return ErrUnavailable }

// Init returns ErrUnavailable.
func Init() error { return ErrUnavailable }

// Enter returns ErrUnavailable.
func (h *Host) Enter() error { return ErrUnavailable }

func newNamespace() (*os.File, error)  { return nil, ErrUnavailable }
func openTUN(string) (*os.File, error) { return nil, ErrUnavailable }
func setOffload(*os.File, bool) error  { return ErrUnavailable }
