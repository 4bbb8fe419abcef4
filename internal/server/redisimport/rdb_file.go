package redisimport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc64"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// This file refuses what a server would load without complaint, though writes were missing.
//
//	RDB file = "REDIS" version | (0xfa name value)… | keys… | 0xff | sum

// checkFile fails unless file was saved in a later second than lastWrite, and is no part of an append-only file.
// A server would take an absent file for an empty one.
func checkFile(file string, lastWrite time.Time) error {
	info, err := os.Stat(file)
	if err != nil {
		return err
	} else if !info.Mode().IsRegular() {
		return fmt.Errorf("%s is no regular file; give Redis's dump.rdb", file)
	}
	fields, err := readFields(file)
	if err != nil {
		return err
	}
	saved := info.ModTime() // which a copy changes
	if seconds, err := strconv.ParseInt(fields["ctime"], 10, 64); err == nil {
		saved = time.Unix(seconds, 0)
	}
	switch name, at := filepath.Base(file), saved.UTC().Format(time.RFC3339); {
	case fields["aof-base"] == "1" || fields["aof-preamble"] == "1" || strings.HasSuffix(name, ".aof") || strings.HasSuffix(name, ".base.rdb"):
		return fmt.Errorf("%s belongs to an append-only file, whose later writes would be left out; give the file that SAVE writes", file)
	case lastWrite.IsZero():
		return fmt.Errorf("%s was saved at %s, and lacks any later write; say with --last-write when Redis took its last", file, at)
	case saved.Unix() <= lastWrite.Unix(): // the file's time is in whole seconds
		return fmt.Errorf("%s was saved at %s, which is before --last-write or in the same second; run SAVE, and give the new file", file, at)
	}
	return nil
}

// readFields returns the fields at the start of file, as far as they are short strings or numbers.
func readFields(file string) (map[string]string, error) {
	f, err := os.Open(file)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	head, err := io.ReadAll(io.LimitReader(f, 4096))
	fields := map[string]string{}
	for rest := head[min(len(head), len("REDIS0011")):]; len(rest) > 0 && rest[0] == 0xfa; {
		var name string
		name, rest = cutString(rest[1:])
		fields[name], rest = cutString(rest)
	}
	return fields, err
}

// cutString takes a string of under 64 bytes, or a number, from the front of b. Of anything else it leaves no rest.
func cutString(b []byte) (string, []byte) {
	const number = 0xc0 // and then 0, 1 or 2, for 1, 2 or 4 bytes
	switch {
	case len(b) > 0 && b[0] < 64 && int(b[0]) < len(b):
		return string(b[1 : 1+b[0]]), b[1+b[0]:]
	case len(b) > 4 && number <= b[0] && b[0] <= number+2:
		size := 1 << (b[0] - number)
		var n [4]byte
		copy(n[:], b[1:1+size])
		return fmt.Sprint(binary.LittleEndian.Uint32(n[:])), b[1+size:]
	}
	return "", nil
}

// jones is the polynomial of Redis's sum.
var jones = crc64.MakeTable(0x95ac9329ac4bc9b5)

// A fileSum is Redis's, which lacks the inversions of package crc64.
type fileSum uint64

func (s *fileSum) Write(b []byte) (int, error) {
	*s = fileSum(^crc64.Update(^uint64(*s), jones, b))
	return len(b), nil
}

// checkEnd fails if a file that a server has loaded goes on after its sum. The server ignores the commands that may be there.
func checkEnd(file string) error {
	f, err := os.Open(file)
	if err != nil {
		return err
	}
	defer f.Close()
	var sum fileSum
	var end [9]byte
	at, err := f.Seek(-int64(len(end)), io.SeekEnd)
	if err == nil {
		_, err = io.ReadFull(f, end[:])
	}
	if err == nil {
		_, err = io.Copy(&sum, io.NewSectionReader(f, 0, at+1))
	}
	if err != nil {
		return err
	}
	unsummed := []byte{0xff, 8: 0} // with rdbchecksum no
	if bytes.Equal(end[:], unsummed) || uint64(sum) == binary.LittleEndian.Uint64(end[1:]) {
		return nil
	}
	return fmt.Errorf("%s goes on like an append-only file, whose later writes would be left out; give the file that SAVE writes", file)
}
