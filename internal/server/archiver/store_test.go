package archiver

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/tallyhoe/verdict/internal/lab/s3test"
)

func TestAFolderIsAStore(t *testing.T) { checkStore(t, Folder(t.TempDir())) }

func TestABucketIsAStore(t *testing.T) {
	env := s3test.Start(t)
	open := func(place string) Store {
		b, err := openBucket(place, func(name string) string { return env[name] }, nil)
		must(t, err)
		return b
	}
	must(t, open("s3://"+s3test.Bucket+"/sales").Create(t.Context(), "other", strings.NewReader("x"), 1))
	checkStore(t, open("s3://"+s3test.Bucket+"/sale"))
}

func checkStore(t *testing.T, store Store) {
	ctx := t.Context()
	if _, err := store.Open(ctx, "a"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("opening an absent file: %v", err)
	}

	var racers sync.WaitGroup
	errs := make([]error, 8)
	for i := range errs {
		racers.Go(func() { errs[i] = store.Create(ctx, "a", bytes.NewReader([]byte{byte(i)}), 1) })
	}
	racers.Wait()
	file, err := readFile(ctx, store, "a")
	must(t, err)
	for i, err := range errs {
		if won := int(file[0]) == i; won && err != nil || !won && !errors.Is(err, fs.ErrExist) {
			t.Errorf("the file is of racer %d, and racer %d got %v", file[0], i, err)
		}
	}

	if store.Create(ctx, "b", io.MultiReader(strings.NewReader("half"), iotest.ErrReader(errDamaged)), -1) == nil {
		t.Error("a stream that fails is stored")
	}
	must(t, store.Create(ctx, "c", strings.NewReader("whole"), -1))
	must(t, store.Remove(ctx, "a"))
	for name, want := range map[string]bool{"a": false, "c": true} {
		if has, err := store.Has(ctx, name); has != want || err != nil {
			t.Errorf("Has(%q) gave %v, %v", name, has, err)
		}
	}
	names, err := store.List(ctx)
	must(t, err)
	if !slices.Equal(names, []string{"c"}) {
		t.Errorf("the store has %q", names)
	}
}

func TestABucketNeedsKeysAndAPlainEndpoint(t *testing.T) {
	env := map[string]string{"AWS_ENDPOINT_URL": "127.0.0.1:1"}
	_, err := openBucket("s3://b", func(name string) string { return env[name] }, nil)
	contains(t, err, "AWS_SECRET_ACCESS_KEY")
	env["AWS_ACCESS_KEY_ID"], env["AWS_SECRET_ACCESS_KEY"] = "a", "b"
	_, err = openBucket("s3://b", func(name string) string { return env[name] }, nil)
	contains(t, err, "give https://HOST")
}
