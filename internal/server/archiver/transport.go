package archiver

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

var errStalled = fmt.Errorf("the connection to the store has stood still for %v", patience)

// A watchedTransport ends a request that stands still: in its body, before its reply, or in a read of the reply's body.
type watchedTransport struct{ http.RoundTripper }

func (t watchedTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(req.Context())
	stalled := func() { cancel(errStalled) }
	req = req.Clone(ctx)
	sending, sent := context.WithCancel(ctx) // the body may still be read after the reply has come
	timer := time.AfterFunc(patience, func() {
		if sending.Err() == nil {
			stalled()
		}
	})
	if req.Body != nil && req.Body != http.NoBody {
		req.Body, req.GetBody = sentBody{req.Body, timer}, nil
	}
	reply, err := t.RoundTripper.RoundTrip(req)
	sent()
	timer.Stop()
	if err != nil {
		defer cancel(nil)
		return nil, whyEnded(ctx, err)
	}
	reply.Body = receivedBody{reply.Body, ctx, cancel}
	return reply, nil
}

// whyEnded keeps a stall from looking like the caller's own cancellation, after which nothing is tried again.
func whyEnded(ctx context.Context, err error) error {
	if context.Cause(ctx) == errStalled {
		return errStalled
	}
	return err
}

type sentBody struct {
	io.ReadCloser
	timer *time.Timer
}

func (b sentBody) Read(p []byte) (int, error) {
	b.timer.Reset(patience)
	return b.ReadCloser.Read(p)
}

type receivedBody struct {
	io.ReadCloser
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// Read counts only the time that it waits itself, since its caller may be slow.
func (b receivedBody) Read(p []byte) (int, error) {
	defer time.AfterFunc(patience, func() { b.cancel(errStalled) }).Stop()
	n, err := b.ReadCloser.Read(p)
	if err != nil && err != io.EOF {
		err = whyEnded(b.ctx, err)
	}
	return n, err
}

func (b receivedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
