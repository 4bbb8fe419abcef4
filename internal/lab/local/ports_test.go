package local

import "testing"

// So many claims would certainly collide if they were only drawn at random.
func TestClaimedPortsAreNotGivenTwice(t *testing.T) {
	given := map[string]bool{}
	for range 400 {
		addrs, claim, err := ClaimPorts()
		if err != nil {
			t.Fatal(err)
		}
		defer claim.Close()
		for _, addr := range addrs {
			if given[addr] {
				t.Fatalf("%s was given twice", addr)
			}
			given[addr] = true
		}
	}
}
