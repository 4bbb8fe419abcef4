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

func TestPortsAreClaimedBelowTheEphemeralRange(t *testing.T) {
	for ephemeralRange, want := range map[string]int{
		"16384\t32767\n": 16384,
		"32768\t60999\n": 32768,
		"49152\t65535\n": 32768,
		"1024\t65535\n":  32768, // no room below it
		"":               32768,
	} {
		if got := portLimit(ephemeralRange); got != want {
			t.Errorf("with the range %q the limit is %d, want %d", ephemeralRange, got, want)
		}
	}
}
