package server

import (
	"slices"
	"sync"
	"time"
)

// baseExporters serve the copies of archives, which begin one at any time. There are two, so that
// two archives of one cluster do not end each other's copies. A third ends the one that has been silent for longest.
type baseExporters struct {
	exporters [2]exporter

	mu     sync.Mutex
	copies [2]string    // that each serves; see [BackupRequest.Copy]
	asked  [2]time.Time // last, or zero if it is free
}

func (b *baseExporters) of(req BackupRequest) *exporter {
	b.mu.Lock()
	defer b.mu.Unlock()
	i := slices.Index(b.copies[:], req.Copy)
	if i < 0 && req.Piece > 0 {
		return new(exporter) // which knows of no such copy
	}
	if i < 0 {
		i = slices.Index(b.asked[:], slices.MinFunc(b.asked[:], time.Time.Compare))
	}
	b.copies[i], b.asked[i] = req.Copy, time.Now()
	return &b.exporters[i]
}

func (b *baseExporters) free(req BackupRequest) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.Index(b.copies[:], req.Copy); i >= 0 {
		b.asked[i] = time.Time{}
	}
}
