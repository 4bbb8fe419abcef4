package client

import "testing"

func TestAChangeFromBeforeAKeyWasListedIsSkipped(t *testing.T) {
	m := liveMap{"{s}", map[string][]byte{}, map[string]uint64{}}
	m.list(Page{Changes: []Change{{Kind: "set", Key: "{s}1", Value: []byte("sold"), Version: 10}}})
	for _, version := range []uint64{5, 10} {
		m.apply(Page{Changes: []Change{{Kind: "del", Key: "{s}1", Version: version}}})
		if _, taken := m.values["{s}1"]; taken != (version < 10) {
			t.Errorf("after the deletion of version %d, the map is %q", version, m.values)
		}
	}
}
