package uptime

import (
	"io/fs"
	"path"
	"testing"
)

func TestOnlyClocksThatCanBeComparedHaveTheSameBoot(t *testing.T) {
	boot := func(id, offsets string, offsetsErr error) uint64 {
		return bootFrom(func(name string) ([]byte, error) {
			if path.Base(name) == "boot_id" {
				return []byte(id), nil
			}
			return []byte(offsets), offsetsErr
		})
	}
	first := boot("a", "boottime 0 0", nil)
	if first == 0 || boot("a", "boottime 0 0", nil) != first {
		t.Error("a second process does not know the boot of the first")
	}
	if boot("b", "boottime 0 0", nil) == first || boot("a", "boottime 9 0", nil) == first {
		t.Error("another boot, or a shifted clock, is taken for the first")
	}
	if boot("", "boottime 0 0", nil) != 0 || boot("a", "", fs.ErrPermission) != 0 {
		t.Error("a boot is known without its ID or its offsets")
	}
	if boot("a", "", fs.ErrNotExist) == 0 {
		t.Error("no boot is known on a kernel without time namespaces")
	}
}
