package history

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"time"
)

// Dump prints the files of a history as text, a line for each op and fact that
// contains match. Every line starts with its time, so sort(1) orders them.
func Dump(w io.Writer, paths []string, match string) error {
	out := bufio.NewWriter(w)
	emit := func(s fmt.Stringer) {
		if line := s.String(); strings.Contains(line, match) {
			fmt.Fprintln(out, line)
		}
	}
	facts, err := Scan(paths, func(ops []Op) {
		for i := range ops {
			emit(&ops[i])
		}
	})
	if err != nil {
		return err
	}
	for _, f := range facts.Faults {
		emit(f)
	}
	for _, c := range facts.Changes {
		emit(c)
	}
	for _, m := range facts.Members {
		emit(m)
	}
	return out.Flush()
}

func (f Fault) String() string {
	length, where := "for good", f.Node
	if f.End != 0 {
		length = "+" + time.Duration(f.End-f.Start).Round(time.Millisecond).String()
	}
	if f.Peer != "" {
		where += " to " + f.Peer
	}
	return strings.TrimSpace(fmt.Sprintf("%s %s fault: %s %s %s", Clock(f.Start), length, f.Kind, where, f.Note))
}

func (c Change) String() string {
	s := fmt.Sprintf("%s +%v change %v: %s %s in group %d -> %v", Clock(c.Call),
		time.Duration(c.Return-c.Call).Round(time.Microsecond), c.ID, c.Step, c.Node, c.Group, c.Answer)
	if c.Answer == Committed {
		return s + " " + c.Position.String()
	}
	return strings.TrimSpace(s + " " + c.Reason)
}

func (m Members) String() string {
	return fmt.Sprintf("%s members of group %d: voters %v, learners %v", Clock(m.At), m.Group, m.Voters, m.Learners)
}
