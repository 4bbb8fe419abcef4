package load

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const writeLogHeader = "group,due_unix_us,took_us,committed,send_delay_us"

// A WriteLog is a CSV file with a line for each [Write]. One that was never answered took -1.
type WriteLog struct {
	file *os.File
	out  *bufio.Writer
}

// CreateWriteLog begins a WriteLog at path.
func CreateWriteLog(path string) (*WriteLog, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	l := &WriteLog{file, bufio.NewWriterSize(file, 1<<20)}
	fmt.Fprintln(l.out, writeLogHeader)
	return l, nil
}

// Add suits Config.Observe. Close reports any error.
func (l *WriteLog) Add(w Write) {
	took, committed := w.Took.Microseconds(), int64(0)
	if w.Took == Never {
		took = -1
	}
	if w.Committed {
		committed = 1
	}
	line := l.out.AvailableBuffer()
	for _, n := range []int64{int64(w.Group), w.Due.UnixMicro(), took, committed} {
		line = append(strconv.AppendInt(line, n, 10), ',')
	}
	l.out.Write(append(strconv.AppendInt(line, w.SendDelay.Microseconds(), 10), '\n'))
}

// Close completes the file.
func (l *WriteLog) Close() error { return errors.Join(l.out.Flush(), l.file.Close()) }

// ReadWriteLog returns the writes in a WriteLog, without their terms.
func ReadWriteLog(path string) (writes []Write, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(strings.TrimPrefix(string(text), writeLogHeader+"\n")) {
		var n [5]int64
		rest := strings.TrimSpace(line)
		for i := range n {
			var field string
			field, rest, _ = strings.Cut(rest, ",")
			n[i], err = strconv.ParseInt(field, 10, 64)
			if err != nil {
				return nil, fmt.Errorf("%s: %q is not %s", path, line, writeLogHeader)
			}
		}
		w := Write{Group: cluster.GroupID(n[0]), Due: time.UnixMicro(n[1]), Took: time.Duration(n[2]) * time.Microsecond, Committed: n[3] == 1}
		w.SendDelay = time.Duration(n[4]) * time.Microsecond
		if n[2] < 0 {
			w.Took = Never
		}
		writes = append(writes, w)
	}
	return writes, nil
}
