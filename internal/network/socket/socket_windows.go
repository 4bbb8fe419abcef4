package socket

import "errors"

// Only the client is built for Windows. It gets no [Conn] from [Wrap] there, and so calls none of these.

func writev(uintptr, [][]byte) (int, error) { return 0, errors.ErrUnsupported }

func read(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }

func send(uintptr, []byte, int) (int, error) { return 0, errors.ErrUnsupported }

func closeWrite(uintptr) error { return errors.ErrUnsupported }

func hasNoInput(uintptr) bool { return false }
