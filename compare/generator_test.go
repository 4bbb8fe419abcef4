package main

import (
	"runtime"
	"sync"
	"testing"
)

// Starting a node ends a thread, and Linux sends a child its Pdeathsig when the
// thread that started it ends.
func TestAGeneratorOutlivesEndedThreads(t *testing.T) {
	g, err := startGenerator(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer g.end()
	for range 200 {
		var threads sync.WaitGroup
		for range 8 {
			threads.Go(runtime.LockOSThread)
		}
		threads.Wait()
	}
	if err := g.Call("Generator.Stop", none{}, nil); err != nil {
		t.Fatal(err)
	}
}
