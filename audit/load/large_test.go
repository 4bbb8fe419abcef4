package load

import "testing"

func TestOnlyAnIntactValueIsRecordedAsItsWord(t *testing.T) {
	const word = "~0000002a~100~"
	value := expand(word)
	if got := shorten([]byte(value)); got != word || len(value) != 100 {
		t.Fatalf("%d bytes were recorded as %s", len(value), got)
	}
	for i := range value {
		changed := []byte(value)
		changed[i]++
		if shorten(changed) == word {
			t.Errorf("a change of byte %d was missed", i)
		}
		if shorten([]byte(value[:i])) == word {
			t.Errorf("a cut at byte %d was missed", i)
		}
	}
}
