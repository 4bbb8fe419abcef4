package api

import (
	"strings"
	"testing"
)

// takeAllRoom puts the server at its hard limit, as other connections would, until the result is called.
func (r *rig) takeAllRoom() (giveBack func()) {
	r.budget.all.Add(hardLimit)
	return func() { r.budget.all.Add(-hardLimit) }
}

func TestASmallCommandOfManyWordsIsNotRefusedAtTheHardLimit(t *testing.T) {
	r := start(t)
	c := r.dial()
	defer r.takeAllRoom()()
	for keys := 1; keys < 100; keys++ {
		c.expect("EXISTS"+strings.Repeat(" a", keys), "0")
	}
	c.expect("MSET"+strings.Repeat(" a 1", 49), "OK")
}
