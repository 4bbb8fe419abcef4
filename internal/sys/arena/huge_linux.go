package arena

import "golang.org/x/sys/unix"

// adviseHuge asks for transparent huge pages. A kernel without them refuses,
// and small pages will do.
func adviseHuge(data []byte) { _ = unix.Madvise(data, unix.MADV_HUGEPAGE) }

// populate faults data in without changing it. It does no harm if the kernel
// is too old, or if data has been unmapped by now.
func populate(data []byte) { _ = unix.Madvise(data, unix.MADV_POPULATE_WRITE) }
