//go:build !race

package socket

import "testing"

// The race detector makes pools lose what they are given.
func TestAskingAboutInputAllocatesNothing(t *testing.T) {
	c, _ := attachedPair(t)
	i := Inspect(c)
	if n := testing.AllocsPerRun(1000, func() { i.Input(); i.Unread() }); n != 0 {
		t.Errorf("it allocates %v times", n)
	}
	if i.Input() == (Input{}) {
		t.Error("TCP knows nothing of an open connection")
	}
	if got := (Inspector{}).Input(); got != (Input{}) {
		t.Errorf("what is no socket has another's answer: %+v", got)
	}
}
