package transport

import (
	"bytes"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestReleasesTalkIfTheyShareALevel(t *testing.T) {
	const oldest, newest = byte(cluster.OldestLevel), byte(cluster.NewestLevel)
	for levels, shared := range map[[2]byte]bool{
		{oldest - 2, oldest - 1}: false,
		{oldest - 1, oldest}:     true,
		{newest, newest + 1}:     true,
		{newest + 1, newest + 2}: false,
	} {
		b := Preamble{From: 1, To: 2, Cluster: "c"}.Bytes()
		copy(b[levelsAt:], levels[:])
		if _, err := ReadPreamble(bytes.NewReader(b)); shared != (err == nil) {
			t.Errorf("a caller with levels %v gets %v", levels, err)
		}
	}
}
