package server

import (
	"context"
	"errors"
	"time"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// BackedUp is the argument of the verb backed-up, by which the backup command says that it has made a whole copy.
type BackedUp struct {
	Cluster string        `json:"cluster"`
	Took    time.Duration `json:"took"` // a length, since the sender's clock may be wrong
}

// noteBackup puts the time at which a backup began in the map, from which every node has its metric.
func (pg *placementGroup) noteBackup(ctx context.Context, b BackedUp) (none, error) {
	began := time.Now().Add(-b.Took).Unix()
	_, err := pg.edit(ctx, func(was *cluster.Map) (*cluster.Map, error) {
		if was.Cluster != b.Cluster {
			return nil, errors.New("that backup is of another cluster")
		}
		m := was.Clone()
		m.BackedUp = began
		return m, nil
	})
	return none{}, err
}
