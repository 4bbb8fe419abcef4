package client_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhoe/verdict/client"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
)

// A group has a leader, and answers nothing. The client's writes for it are more than a connection
// may hold. The client must not keep sending those.
func TestWritesForAGroupThatAnswersNothingWaitInTheClient(t *testing.T) {
	const groups, writes = 2, 150
	var attempts, turnedAway atomic.Int64
	f, c := setUp(t, 3, groups, client.Options{Timeout: 2 * time.Minute, Observe: func(e client.Event) {
		if e.Kind == client.Attempted {
			attempts.Add(1)
		} else if e.Kind == client.Answered && e.Answer.Status == client.Unknown {
			turnedAway.Add(1)
		}
	}})
	var keys [groups]string
	for i := 0; keys[0] == "" || keys[1] == ""; i++ {
		keys[cluster.GroupOf(cluster.Slot(fmt.Append(nil, i)), groups)] = fmt.Sprint(i)
	}
	queue, resume := make(chan *request.Request, 100*writes), make(chan struct{})
	f.overloaded.Store(&queue)
	go func() {
		for {
			select {
			case r := <-queue:
				go func() {
					if r.Group == 0 {
						<-resume
					}
					r.Owner.Finished(r)
				}()
			case <-t.Context().Done():
				return
			}
		}
	}()

	var ended sync.WaitGroup
	cmd := new(client.Command).Set([]byte(keys[0]), make([]byte, 512<<10), 0)
	for range writes {
		ended.Add(1)
		c.Start(cmd, func(o client.Outcome) {
			defer ended.Done()
			if !o.Won() {
				t.Errorf("a write for the group that waited is %v", o)
			}
		}, client.WithID(client.NewID()))
	}
	eventually(t, "a write is sent", func() bool { return attempts.Load() > 0 })
	if got := c.Set(t.Context(), keys[1], "v", 0); !got.Won() {
		t.Errorf("a write for a sound group is %v", got)
	}
	// A write may first go round the nodes, since one whose connection is full seems silent for a moment.
	const most = 15 // in three election timeouts
	for began := time.Now(); ; {
		before := attempts.Load()
		time.Sleep(600 * time.Millisecond)
		if made := attempts.Load() - before; made <= most {
			break
		} else if time.Since(began) > 20*time.Second {
			t.Errorf("the client still makes %d attempts in 600 ms", made)
			break
		}
	}
	if attempts.Load() > most || turnedAway.Load() > 0 {
		t.Errorf("%d attempts were made, and %d were turned away", attempts.Load(), turnedAway.Load())
	}
	close(resume)
	ended.Wait()
}
