//go:build !linux

package heap

type hugePages struct{}

func (*hugePages) extend() {}
