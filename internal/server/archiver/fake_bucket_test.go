package archiver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/tallyhoe/verdict/internal/sys/sleep"
)

// A mishap is what happens to one request to a fakeBucket.
type mishap int

const (
	served       mishap = iota
	stalls              // before it has read the request
	stallsInBody        // of its reply
	dropsInBody
	losesReply // after it has acted
	answersSlowly
	isBusy
	denies
)

// A fakeBucket is as much of S3 as an archive needs, without sockets. Like a bucket with Object Lock, it demands checksums.
type fakeBucket struct {
	mu      sync.Mutex
	files   map[string][]byte
	parts   map[string][]byte
	created map[string]time.Time
	lag     time.Duration // of listings
	room    int           // in bytes, if it has a limit
	mishap  func(*http.Request) mishap
}

func newFakeBucket(t *testing.T) (*fakeBucket, Store) {
	b := &fakeBucket{files: map[string][]byte{}, parts: map[string][]byte{}, created: map[string]time.Time{}}
	env := map[string]string{"AWS_ENDPOINT_URL": "https://bucket.invalid", "AWS_REGION": "r", "AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b"}
	store, err := openBucket("s3://sale", func(name string) string { return env[name] }, b)
	must(t, err)
	return b, store
}

func (b *fakeBucket) with(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f()
}

func (b *fakeBucket) suffer(f func(*http.Request) mishap) { b.with(func() { b.mishap = f }) }

// once has the next request for which is holds suffer m.
func (b *fakeBucket) once(m mishap, is func(*http.Request) bool) {
	b.suffer(func(r *http.Request) mishap {
		if !is(r) {
			return served
		}
		b.mishap = nil
		return m
	})
}

func (b *fakeBucket) size() (bytes int) {
	for _, file := range b.files {
		bytes += len(file)
	}
	return bytes
}

func (b *fakeBucket) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx, m := r.Context(), served
	b.with(func() {
		if b.mishap != nil {
			m = b.mishap(r)
		}
	})
	delays := map[mishap]time.Duration{stalls: 1000 * time.Hour, answersSlowly: 6 * time.Second}
	if !sleep.For(ctx, time.Millisecond+delays[m]) {
		return nil, ctx.Err()
	}
	var body []byte
	if r.Body != nil {
		body, _ = io.ReadAll(r.Body)
	}
	w := httptest.NewRecorder()
	switch m {
	case isBusy:
		fail(w, http.StatusServiceUnavailable, "SlowDown")
	case denies:
		fail(w, http.StatusForbidden, "AccessDenied")
	default:
		b.with(func() { b.serve(w, r, body) })
	}
	reply, half := w.Result(), bytes.NewReader(w.Body.Bytes()[:w.Body.Len()/2])
	reply.Request = r
	switch {
	case m == losesReply:
		return nil, errors.New("connection reset")
	case w.Body.Len() == 0 || w.Code/100 != 2:
	case m == dropsInBody:
		reply.Body = io.NopCloser(io.MultiReader(half, iotest.ErrReader(io.ErrUnexpectedEOF)))
	case m == stallsInBody:
		reply.Body = io.NopCloser(io.MultiReader(half, silence{ctx}))
	}
	return reply, nil
}

type silence struct{ context.Context }

func (s silence) Read([]byte) (int, error) {
	<-s.Done()
	return 0, s.Err()
}

func fail(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

func (b *fakeBucket) serve(w http.ResponseWriter, r *http.Request, body []byte) {
	name, query := strings.TrimPrefix(r.URL.Path, "/sale/"), r.URL.Query()
	file, exists := b.files[name]
	w.Header().Set("ETag", `"1"`)
	switch {
	case query.Has("list-type"):
		fmt.Fprint(w, "<ListBucketResult>")
		for _, name := range slices.Sorted(maps.Keys(b.files)) {
			if time.Since(b.created[name]) >= b.lag {
				fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", name)
			}
		}
		fmt.Fprint(w, "</ListBucketResult>")
	case query.Has("uploads"):
		fmt.Fprint(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case r.Method == http.MethodPost:
		b.files[name], b.created[name] = b.parts[name], time.Now()
		fmt.Fprint(w, "<CompleteMultipartUploadResult><Bucket>sale</Bucket></CompleteMultipartUploadResult>")
	case r.Method == http.MethodDelete:
		if !query.Has("uploadId") {
			delete(b.files, name)
		}
		w.WriteHeader(http.StatusNoContent)
	case r.Method != http.MethodPut && !exists:
		fail(w, http.StatusNotFound, "NoSuchKey")
	case r.Method != http.MethodPut:
		http.ServeContent(w, r, name, b.created[name], bytes.NewReader(file))
	case r.Header.Get("Content-Md5") == "":
		fail(w, http.StatusBadRequest, "InvalidRequest")
	case b.room != 0 && b.size()+len(body) > b.room:
		fail(w, http.StatusInsufficientStorage, "StorageFull")
	case query.Has("partNumber"):
		b.parts[name] = body
	case exists:
		fail(w, http.StatusPreconditionFailed, "PreconditionFailed")
	default:
		b.files[name], b.created[name] = body, time.Now()
	}
}
