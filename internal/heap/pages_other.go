//go:build !linux

package heap

type pages struct{}

func (*pages) adjust(bool, uint64) {}
