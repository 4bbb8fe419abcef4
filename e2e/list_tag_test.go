package e2e

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/lab/local"
)

func TestATagsListingAndItsChangesHaveTheSameKeys(t *testing.T) {
	t.Parallel()
	untimed(t)
	c := dialClient(t, startCluster(t, local.Config{Nodes: 1, Groups: 1}), client.Options{})
	keysOf := func(page client.Page) (keys []string) {
		for _, change := range page.Changes {
			keys = append(keys, change.Key)
		}
		return keys
	}
	list := func() (keys []string, cursor string) {
		for page, err := range c.List(bounded(t), client.Tag("gig")) {
			must(t, err)
			keys, cursor = append(keys, keysOf(page)...), page.Cursor
		}
		slices.Sort(keys)
		return keys, cursor
	}
	_, cursor := list()
	want := []string{"seat:{gig}:2", "{gig}:1", "}{gig}"}
	for _, key := range append([]string{"gig", "{other}{gig}", "{}{gig}"}, want...) {
		same(t, c.Set(bounded(t), key, "sold", 0).Won(), true)
	}
	listed, _ := list()
	same(t, listed, want)
	var changed []string
	for page, err := range c.Changes(bounded(t), client.Tag("gig"), cursor) {
		must(t, err)
		if changed = append(changed, keysOf(page)...); slices.Contains(changed, want[2]) {
			break
		}
	}
	same(t, changed, want)
}

func TestChangesEndsAtAnErrorThatCannotPass(t *testing.T) {
	t.Parallel()
	untimed(t)
	c := dialClient(t, startCluster(t, local.Config{Nodes: 1, Groups: 1}), client.Options{})
	onlyError := func(tag, cursor string) (last error) {
		for _, err := range c.Changes(bounded(t), client.Tag(tag), cursor) {
			if last != nil {
				t.Errorf("it tried again after %v", last)
				break
			}
			last = err
		}
		return last
	}
	same(t, c.Set(bounded(t), "ready", "1", 0).Won(), true)
	same(t, onlyError("gig", "7-1-0-a-cluster-with-more-groups"), client.ErrTrimmed)
	same(t, errors.As(onlyError("gig", "nonsense"), new(client.ServerError)), true)
	same(t, onlyError(strings.Repeat("x", 2000), client.Now), client.ErrLimit)
}
