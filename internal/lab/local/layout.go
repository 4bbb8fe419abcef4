package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/tallyhoe/verdict/internal/network/auth"
)

const (
	layoutFile   = "layout.json"
	manifestFile = "cluster.json"
)

// A layout is what cannot change once a cluster has been founded.
type layout struct {
	Cluster  string `json:"cluster"`
	Groups   int    `json:"groups"`
	Replicas int    `json:"replicas"`
	Secure   bool   `json:"secure,omitempty"`
	Sites    []site `json:"nodes"`

	Founding bool `json:"founding,omitempty"` // init has begun, and may not have finished
}

// A site is a node's name and ports.
type site struct {
	Name  string `json:"name"`
	Addr  string `json:"addr"`
	Peer  string `json:"peer"`
	Admin string `json:"admin"`
}

// on returns the same ports at another address.
func (s site) on(ip string) site {
	move := func(addr string) string { return ip + addr[strings.LastIndexByte(addr, ':'):] }
	return site{s.Name, move(s.Addr), move(s.Peer), move(s.Admin)}
}

// plan returns the sites of the cluster in the folder, or else of a new one.
func (c *Cluster) plan() (sites []site, resumed bool, err error) {
	var saved layout
	switch err := readJSON(c.path(layoutFile), &saved); {
	case err == nil && c.cfg.Secure && !saved.Secure:
		return nil, false, fmt.Errorf("%s holds a cluster that is not secure; use another folder", c.cfg.Dir)
	case err == nil:
		c.cfg.Secure = saved.Secure
		c.cfg.Nodes, c.cfg.Groups, c.cfg.Replicas = len(saved.Sites), saved.Groups, saved.Replicas
		c.founding, c.name = saved.Founding, saved.Cluster
		return saved.Sites, !saved.Founding, nil
	case !errors.Is(err, fs.ErrNotExist):
		return nil, false, err
	}
	sites = make([]site, c.cfg.Nodes)
	for i := range sites {
		if port := c.cfg.BasePort + i; c.cfg.BasePort != 0 {
			sites[i] = site{nodeName(i), loopback(port), loopback(port + len(sites)), loopback(port + 2*len(sites))}
		} else {
			sites[i], err = c.freeSite(i)
			if err != nil {
				return nil, false, err
			}
		}
	}
	return sites, false, nil
}

func (c *Cluster) freeSite(i int) (site, error) {
	addrs, claim, err := ClaimPorts()
	if err != nil {
		return site{}, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.claims = append(c.claims, claim)
	return site{nodeName(i), addrs[0], addrs[1], addrs[2]}, nil
}

func nodeName(i int) string { return "n" + strconv.Itoa(i+1) }

func (c *Cluster) writeLayout() error {
	return writeJSON(c.path(layoutFile), layout{c.name, c.cfg.Groups, c.cfg.Replicas, c.cfg.Secure, c.sites, c.founding})
}

// A Manifest is the content of cluster.json, which appears once every group serves.
type Manifest struct {
	Cluster           string         `json:"cluster"` // for --cluster
	ElectionTimeoutMS int64          `json:"election_timeout_ms"`
	Nodes             []ManifestNode `json:"nodes"`
	Access                           // the admin's
}

// A ManifestNode describes one node's process. Running Argv restarts it.
type ManifestNode struct {
	Name  string   `json:"name"`
	PID   int      `json:"pid"`
	Addr  string   `json:"addr"`
	Admin string   `json:"admin"`
	Data  string   `json:"data"`
	Argv  []string `json:"argv"`
}

// ReadManifest reads the manifest of the cluster in dir.
func ReadManifest(dir string) (m Manifest, err error) {
	err = readJSON(filepath.Join(dir, manifestFile), &m)
	return m, err
}

func (c *Cluster) writeManifest() error {
	m := Manifest{Cluster: c.name, ElectionTimeoutMS: c.cfg.ElectionTimeout.Milliseconds(), Access: c.Access(auth.Admin)}
	for _, n := range c.Nodes() {
		m.Nodes = append(m.Nodes, ManifestNode{n.Name, n.PID(), n.Addr, n.Admin, n.Data, n.Argv()})
	}
	return writeJSON(c.path(manifestFile), m)
}

func readJSON(path string, v any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, v); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	return nil
}

// writeJSON never lets a reader see half of the file.
func writeJSON(path string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", append(text, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
