package server

import (
	"encoding/json"
	"io/fs"
	"strings"
	"testing"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

func TestAFolderIsAcceptedOnlyAtALevelThatTheReleaseSupports(t *testing.T) {
	for level, refused := range map[cluster.Level]bool{0: false, cluster.NewestLevel: false, cluster.NewestLevel + 1: true} {
		m := &cluster.Map{Cluster: "c", Level: level, Nodes: []cluster.Node{{ID: 1, Name: "n1"}}}
		text, err := json.Marshal(record{Name: "n1", Self: 1, Map: m})
		if err != nil {
			t.Fatal(err)
		}
		s := &server{cfg: Config{Name: "n1"}}
		err = s.acceptFolder(func(name string) ([]byte, error) {
			if name == mapFile || name == identityFile {
				return text, nil
			}
			return nil, fs.ErrNotExist
		}, true)
		if refused != (err != nil) || refused && !strings.Contains(err.Error(), "run a newer release") {
			t.Errorf("at level %d the start says %v", level, err)
		}
	}
}
