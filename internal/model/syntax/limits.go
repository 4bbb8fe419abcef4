package syntax

import "errors"

// IsLimit reports whether err refuses a command that is well formed, but beyond what Verdict takes.
func IsLimit(err error) bool {
	switch err {
	case ErrTooLarge, ErrKeyTooLarge, ErrValueTooLarge, ErrScriptTooLarge, errTokenTooLarge, errReservedKey, ErrCrossSlot:
		return true
	}
	_, unsupported := errors.AsType[UnsupportedOption](err)
	return unsupported
}
