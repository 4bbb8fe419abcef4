package load

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhoe/verdict/internal/lab/history"
	"github.com/tallyhoe/verdict/internal/model/cluster"
)

const writeLogHeader = "group,due_unix_us,took_us,committed,send_delay_us,held_from_us,held_until_us,ends_hold"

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
	line := l.out.AvailableBuffer()
	for _, n := range [...]int64{
		int64(w.Group), w.Due.UnixMicro(), toMicros(w.Took), toBit(w.Committed), toMicros(w.SendDelay),
		toMicros(w.Held.From), toMicros(w.Held.Until), toBit(w.EndsHold),
	} {
		line = append(strconv.AppendInt(line, n, 10), ',')
	}
	line[len(line)-1] = '\n'
	l.out.Write(line)
}

func toBit(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

func toMicros(d time.Duration) int64 {
	if d == Never {
		return -1
	}
	return d.Microseconds()
}

func fromMicros(n int64) time.Duration {
	if n == -1 {
		return Never
	}
	return time.Duration(n) * time.Microsecond
}

// Close completes the file.
func (l *WriteLog) Close() error { return errors.Join(l.out.Flush(), l.file.Close()) }

// ReadWriteLog returns the writes in a WriteLog, without their terms.
func ReadWriteLog(path string) (writes []Write, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	header, rest, _ := strings.Cut(string(text), "\n")
	columns := strings.Count(header, ",") + 1
	if !strings.HasPrefix(writeLogHeader, header) {
		return nil, fmt.Errorf("%s does not begin with %s", path, writeLogHeader)
	}
	for line := range strings.Lines(rest) {
		var n [8]int64
		rest := strings.TrimSpace(line)
		for i := range columns {
			var field string
			field, rest, _ = strings.Cut(rest, ",")
			n[i], err = strconv.ParseInt(field, 10, 64)
			if err != nil {
				return nil, fmt.Errorf("%s: %q is not %s", path, line, header)
			}
		}
		if columns < len(n) { // an earlier build, which is being compared with, does not tell when a write was held
			n[6] = n[2]
		}
		writes = append(writes, Write{
			Group: cluster.GroupID(n[0]), Due: time.UnixMicro(n[1]), Took: fromMicros(n[2]), Committed: n[3] == 1, SendDelay: fromMicros(n[4]),
			Held: history.Part{From: fromMicros(n[5]), Until: fromMicros(n[6])}, EndsHold: n[7] == 1,
		})
	}
	return writes, nil
}
