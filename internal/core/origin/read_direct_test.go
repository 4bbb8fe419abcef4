package origin

import (
	"testing"

	"github.com/tallyhoe/verdict/internal/core/message"
	"github.com/tallyhoe/verdict/internal/core/readindex"
	"github.com/tallyhoe/verdict/internal/model/cluster"
	"github.com/tallyhoe/verdict/internal/model/request"
)

func newDirectStory(t *testing.T) *readStory {
	s := newReadStory(t)
	s.Local(message.Status{Term: 1, Leader: leader, Live: true, Members: cluster.Founders([]cluster.NodeID{leader, follower})}, true)
	return s
}

// readDirectly submits a read, for which the check with the given number is then asked.
func (s *readStory) readDirectly(letter string, check uint64) {
	s.SubmitRead(&request.Request{Kind: request.Read, Query: []byte(letter), Owner: s})
	s.Checking(check)
	s.Flush()
}

func (s *readStory) confirm(check, index uint64) {
	s.Confirm(readindex.Confirmation{Number: check, Commit: message.EntryID{Term: 1, Index: index}})
}

// apply answers what a replica that has applied so much may.
func (s *readStory) apply(index uint64) {
	if n := len(s.Answerable(nil, index)); n > 0 {
		s.Answered(n)
	}
}

func TestADirectReadWaitsForItsOwnCheckAndKeepsItsIndex(t *testing.T) {
	s := newDirectStory(t)
	s.readDirectly("a", 1)
	s.readDirectly("b", 2)
	s.readDirectly("c", 3)
	s.confirm(1, 10)
	s.confirm(2, 20)
	s.apply(9)
	s.expect("", "")
	s.apply(10)
	s.expect("", "a=")
	s.apply(99)
	s.expect("", "a= b=")
}

func TestADirectReadSeesNoEarlierStateThanTheBatchBeforeIt(t *testing.T) {
	s := newDirectStory(t)
	s.read("a")
	s.readDirectly("b", 1)
	s.confirm(1, 10)
	s.apply(10)
	s.expect("a", "")
	s.answer(0, 15, "x")
	s.apply(14)
	s.expect("a", "a=x")
	s.apply(15)
	s.expect("a", "a=x b=")
}

func TestReadsGoInBatchesUntilAFailedCheckIsAnswered(t *testing.T) {
	s := newDirectStory(t)
	s.readDirectly("a", 1)
	s.w.Now.Running += s.w.Tick()
	s.Tick()
	s.readDirectly("b", 2)
	s.answer(0, 10, "xy")
	s.confirm(s.AwaitedCheck(), 10)
	s.readDirectly("c", 3)
	s.confirm(3, 10)
	s.apply(10)
	s.expect("ab", "a=x b=y c=")
}
