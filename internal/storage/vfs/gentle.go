package vfs

import "time"

// A disk serves its queue in order, so a sync waits for all the reads ahead of
// it. These bounds keep that to a millisecond, and the disk busy all the same.
const (
	gentleRead  = 512 << 10
	gentleReads = 3
)

// Gentle returns fs with a bound on the bytes being read at once, for the sake
// of others who use the disk. It tries again what is [Unreadable], for less than half a second.
func Gentle(fs FS) FS { return gentleFS{fs, make(chan struct{}, gentleReads)} }

type gentleFS struct {
	FS
	reading chan struct{}
}

func (g gentleFS) Open(name string) (File, error) {
	f, err := retry(func() (File, error) { return g.FS.Open(name) })
	if err != nil {
		return nil, err
	}
	return gentleFile{f, g.reading}, nil
}

// retry spares a replica from going blank for a read that fails only once or twice.
func retry[T any](try func() (T, error)) (T, error) {
	for wait := 2 * time.Millisecond; ; wait *= 10 {
		v, err := try()
		if !Unreadable(err) || wait > 200*time.Millisecond {
			return v, err
		}
		time.Sleep(wait)
	}
}

type gentleFile struct {
	File
	reading chan struct{}
}

func (f gentleFile) ReadAt(p []byte, off int64) (n int, err error) {
	for n < len(p) && err == nil {
		var got int
		f.reading <- struct{}{}
		got, err = retry(func() (int, error) { return f.File.ReadAt(p[n:min(n+gentleRead, len(p))], off+int64(n)) })
		<-f.reading
		n += got
	}
	return n, err
}
