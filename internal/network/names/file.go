package names

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"net/netip"
	"os"
)

// File keeps the last good answers in a node's data folder: a JSON object, with a list of addresses for each name.
// It holds only hints, since a peer says who it is in the handshake. So it may be lost, old or damaged.
const File = "names.json"

// maxFile is more than maxNames names with maxRecords addresses each can take.
const maxFile = 16 << 20

// Load takes in the answers that [Resolver.Save] has left in dir, if any. It comes before any other use of r.
func (r *Resolver) Load(dir *os.Root) error {
	file, err := dir.Open(File)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	var answers map[string][]netip.Addr
	if err := json.NewDecoder(io.LimitReader(file, maxFile)).Decode(&answers); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, ips := range answers {
		e := r.entry(name)
		for _, ip := range ips {
			if ip.IsValid() && len(e.ips) < maxRecords {
				e.ips = append(e.ips, ip)
			}
		}
	}
	return nil
}

// Changed gets a token when there is something new to save. A Save that fails leaves one too.
func (r *Resolver) Changed() <-chan struct{} { return r.changed }

// Save replaces the file in dir.
func (r *Resolver) Save(dir *os.Root) error {
	answers := map[string][]netip.Addr{}
	r.mu.Lock()
	for name, e := range r.names {
		if len(e.ips) > 0 {
			answers[name] = e.ips
		}
	}
	r.mu.Unlock()
	err := replaceFile(dir, answers)
	if err != nil {
		r.noteChange()
	}
	return err
}

func replaceFile(dir *os.Root, answers map[string][]netip.Addr) error {
	const draft = File + ".new"
	file, err := dir.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(answers), file.Sync(), file.Close()); err != nil {
		return err
	}
	return dir.Rename(draft, File)
}
