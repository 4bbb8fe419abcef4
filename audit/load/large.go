package load

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tallyhoe/verdict/audit/record"
	"github.com/tallyhoe/verdict/client"
)

// largestValue is the limit of docs/protocol.md.
const largestValue = 1 << 20

// largeValue returns a word that stands for a new value of the given size: ~token~size~.
// The value repeats that word. Only the word is recorded, and every byte that comes back is compared.
func (r *Recorder) largeValue(size int) string { return fmt.Sprintf("~%s~%d~", r.token(), size) }

// expand returns the value that word stands for.
func expand(word string) string {
	if !strings.HasPrefix(word, "~") {
		return word
	}
	size, _ := strconv.Atoi(strings.Split(word, "~")[2])
	return strings.Repeat(word, size/len(word)+1)[:size]
}

// shorten undoes expand. A value with a wrong byte or length gets a word that nobody has written.
func shorten(value []byte) string {
	if !bytes.HasPrefix(value, []byte("~")) {
		return string(value)
	}
	fields := strings.Split(string(value[:min(len(value), 40)]), "~")
	if len(fields) < 4 {
		return "~damaged"
	}
	word := "~" + fields[1] + "~" + fields[2] + "~"
	if fields[2] != strconv.Itoa(len(value)) || !bytes.HasPrefix(value, value[len(word):]) {
		return word + "damaged"
	}
	return word
}

// Section returns a new tag in the group, whose keys are judged as seats are.
func (r *Recorder) Section(group int) string {
	for {
		tag := fmt.Sprintf("{%c-%d.%s}", record.SeatTag, r.serial.Add(1), r.run)
		if record.Group(tag, r.record.Groups) == group {
			return tag
		}
	}
}

// LargeWrite returns a write of new values of the given size, to so many of the section's keys from first on.
func (r *Recorder) LargeWrite(section string, first, keys, size int) *record.Call {
	words := []string{"MSET"}
	for i := range keys {
		words = append(words, section+strconv.Itoa(first+i), r.largeValue(size))
	}
	call := single(words[1], words...)
	call.Form = record.Req
	return call
}

// LargeRead returns an MGET of so many values, which goes round the first keys of the section.
func LargeRead(section string, keys, values int) *record.Call {
	words := []string{"MGET"}
	for i := range values {
		words = append(words, section+strconv.Itoa(i%keys))
	}
	return read(words...)
}

// ReadLarge reads and writes on a tagged and an ordinary connection to each node until ctx ends, and reads with a Go client too.
// The section's keys have values of the largest size. Each reply has 5 to 60 of those, and is due.
func (r *Recorder) ReadLarge(ctx context.Context, section string, nodes []string) error {
	goClient, err := client.Dial(ctx, nodes, client.Options{})
	if err != nil {
		return err
	}
	defer goClient.Close()
	largeRead := func() *record.Call { return LargeRead(section, seatsPerTag, 5+rand.N(56)) }
	var clients sync.WaitGroup
	// One connection at a time asks, so that a node always has room for the reply.
	clients.Go(func() {
		var callers []*Caller
		for _, node := range nodes {
			callers = append(callers, &Caller{Recorder: r, node: node, tagged: true}, &Caller{Recorder: r, node: node})
		}
		for i := 0; ctx.Err() == nil; i++ {
			c := callers[i%len(callers)]
			c.demand("large-served", 10*time.Second, r.LargeWrite(section, rand.N(seatsPerTag), 1, largestValue))
			c.demand("large-served", 10*time.Second, largeRead())
			time.Sleep(100 * time.Millisecond)
		}
		for _, c := range callers {
			c.HangUp()
		}
	})
	clients.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
			call := goRead(goClient, largeRead())
			call.Due = "large-served"
			r.finished(step{call: call})
		}
	})
	clients.Wait()
	return nil
}

// ReadAtOnce sends so many copies of a read to each node at one instant, and waits for the replies.
func (r *Recorder) ReadAtOnce(read *record.Call, copies int, nodes []string) error {
	begin := make(chan struct{})
	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(begin)
	for i, node := range nodes {
		c, err := r.dial(node, i%2 == 1, longTimeout())
		if err != nil {
			return err
		}
		steps := make([]step, copies)
		for i := range steps {
			steps[i].call = new(*read)
		}
		readers.Go(func() {
			defer c.Close()
			<-begin
			r.send(c, steps...)
		})
	}
	return nil
}
