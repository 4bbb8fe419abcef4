package transport

import (
	"context"
	"testing"
	"time"
)

// A call has shown its certificate and is being served. Strangers then connect, and say nothing.
func TestStrangersCannotCutOffACallThatIsBeingServed(t *testing.T) {
	cfg := Config{Listen: "127.0.0.1:0", TLS: always(mutualTLS(t))}
	caller := start(t, 1, cfg)
	begun, finish := make(chan struct{}), make(chan struct{})
	cfg.Serve = func(context.Context, string, []byte) ([]byte, error) {
		close(begun)
		<-finish
		return nil, nil
	}
	node, err := Listen(cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()

	ended := make(chan error)
	go func() {
		_, err := caller.Call(t.Context(), node.Addr(), "found", nil)
		ended <- err
	}()
	<-begun
	for range maxGuests + 10 {
		connect(t, node.Addr(), nil)
	}
	time.Sleep(time.Second) // for the node to accept them
	close(finish)
	if err := <-ended; err != nil {
		t.Errorf("the call was carried out, and its caller got: %v", err)
	}
}
