package arena

import "golang.org/x/sys/unix"

// adviseHuge asks for transparent huge pages. A kernel without them refuses,
// and small pages will do.
func adviseHuge(data []byte) { _ = unix.Madvise(data, unix.MADV_HUGEPAGE) }
