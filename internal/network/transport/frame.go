package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// MaxFrame is the most that one frame can carry.
const MaxFrame = 72 << 20

const headerSize = 8

// trustedSize is the most memory that is set aside on the word of a header alone.
const trustedSize = 4 << 20

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("damaged frame")

	// goodbye takes the place of a header, and ends a lane whose sender lives on.
	// No frame is so long, and one flipped bit cannot turn a header into it.
	goodbye    = [headerSize]byte([]byte("bye\xffbye\xff"))
	errGoodbye = errors.New("the sender has no more use for the connection")
)

// The length seeds the checksum, and is inverted so that zeroes are no frame.
func checksum(parts ...[]byte) uint32 {
	sum := ^uint32(sizeOf(parts))
	for _, part := range parts {
		sum = crc32.Update(sum, castagnoli, part)
	}
	return sum
}

func sizeOf(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}

func header(parts ...[]byte) (h [headerSize]byte) {
	binary.LittleEndian.PutUint32(h[:], uint32(sizeOf(parts)))
	binary.LittleEndian.PutUint32(h[4:], checksum(parts...))
	return h
}

func writeFrames(w io.Writer, payloads ...[]byte) error {
	var buf []byte
	for _, p := range payloads {
		h := header(p)
		buf = append(append(buf, h[:]...), p...)
	}
	_, err := w.Write(buf)
	return err
}

// readFrame returns the next payload, of at most limit bytes, in buf's memory if it fits.
func readFrame(r io.Reader, buf []byte, limit int) ([]byte, error) {
	return (&frameReader{limit: limit, payload: buf[:0]}).next(r)
}

// A frameReader takes frames from a stream, and reads nothing beyond them. After a read has failed, it goes on where it was.
type frameReader struct {
	limit   int
	header  [headerSize]byte
	got     int // of the header
	payload []byte
}

// next returns a payload, which is good until the next call.
func (f *frameReader) next(r io.Reader) ([]byte, error) {
	n, err := io.ReadFull(r, f.header[f.got:])
	f.got += n
	if err != nil {
		return nil, err
	}
	if f.header == goodbye {
		return nil, errGoodbye
	}
	size := binary.LittleEndian.Uint32(f.header[:])
	if size > uint32(f.limit) {
		return nil, fmt.Errorf("%w: %d bytes long, where the limit is %d", errDamaged, size, f.limit)
	}
	if err := f.fill(r, int(size)); err != nil {
		return nil, err
	}
	payload := f.payload
	f.got, f.payload = 0, payload[:0]
	if cap(payload) > keptBuffer {
		f.payload = nil
	}
	if checksum(payload) != binary.LittleEndian.Uint32(f.header[4:]) {
		return nil, fmt.Errorf("%w: wrong checksum", errDamaged)
	}
	return payload, nil
}

func (f *frameReader) fill(r io.Reader, size int) error {
	for have := len(f.payload); have < size; have = len(f.payload) {
		want := size
		if have < trustedSize {
			want = min(size, trustedSize)
		}
		f.payload = slices.Grow(f.payload, want-have)
		n, err := io.ReadFull(r, f.payload[have:want])
		f.payload = f.payload[:have+n]
		if err != nil {
			return err
		}
	}
	return nil
}
