package transport

import (
	"bytes"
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
	var h [headerSize]byte
	if _, err := io.ReadFull(r, h[:]); err != nil {
		return nil, err
	}
	if h == goodbye {
		return nil, errGoodbye
	}
	size := binary.LittleEndian.Uint32(h[:])
	if size > uint32(limit) {
		return nil, fmt.Errorf("%w: %d bytes long, where the limit is %d", errDamaged, size, limit)
	}
	trusted := int(min(size, trustedSize))
	payload := slices.Grow(buf[:0], trusted)[:trusted]
	if _, err := io.ReadFull(r, payload); err != nil {
		return nil, err
	}
	if rest := int(size) - len(payload); rest > 0 {
		whole := bytes.NewBuffer(payload)
		whole.Grow(rest + bytes.MinRead)
		if _, err := io.CopyN(whole, r, int64(rest)); err != nil {
			return nil, err
		}
		payload = whole.Bytes()
	}
	if checksum(payload) != binary.LittleEndian.Uint32(h[4:]) {
		return nil, fmt.Errorf("%w: wrong checksum", errDamaged)
	}
	return payload, nil
}
