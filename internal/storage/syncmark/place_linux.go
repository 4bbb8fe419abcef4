package syncmark

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// checkInMemory fails if dir is on a disk, with which a mark could be rolled back.
func checkInMemory(dir string) error {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	if stat.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("%s is not on a tmpfs", dir)
	}
	return nil
}
