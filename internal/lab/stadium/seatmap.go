package stadium

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/tallyhoe/verdict/client"
)

const (
	sections    = 28
	rows        = 24
	rowSeats    = 24
	sectionSize = rows * rowSeats

	free, held, sold = '.', 'h', 's' // the last two begin a seat's value
)

func prefixOf(section int) string { return fmt.Sprintf("{section%d}:", section) }

func keyOf(section, seat int) string { return prefixOf(section) + strconv.Itoa(seat) }

// A seatMap has a letter for each seat, from the front row back. It knows only what the feed has told it.
type seatMap struct {
	mu       sync.Mutex
	sections [sections]string
}

func newSeatMap() *seatMap {
	m := new(seatMap)
	for i := range m.sections {
		m.sections[i] = strings.Repeat(string(free), sectionSize)
	}
	return m
}

func (m *seatMap) follow(ctx context.Context, c *client.Client, section int) {
	prefix := prefixOf(section)
	for values := range c.Follow(ctx, prefix) {
		letters := bytes.Repeat([]byte{free}, sectionSize)
		for key, value := range values {
			seat, err := strconv.ParseUint(key[len(prefix):], 10, 0)
			if err == nil && seat < sectionSize {
				copy(letters[seat:seat+1], value)
			}
		}
		m.mu.Lock()
		m.sections[section] = string(letters)
		m.mu.Unlock()
	}
}

func (m *seatMap) all() [sections]string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.sections
}

func (m *seatMap) allAre(letter rune) bool {
	all := m.all()
	return strings.Count(strings.Join(all[:], ""), string(letter)) == sections*sectionSize
}
