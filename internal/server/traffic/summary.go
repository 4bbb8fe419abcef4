package traffic

import (
	"slices"
	"sort"
	"strconv"

	"github.com/tallyhoe/verdict/internal/model/cluster"
)

// Listed is the most tags, and the most clients, in a [Summary].
const Listed = 50

// A Count is keys read, and writes, whether or not they are served. In a [Summary] it is of one second.
type Count struct {
	Reads  float64 `json:"reads"`
	Writes float64 `json:"writes"`
}

// Sum returns the reads and writes together.
func (c Count) Sum() float64 { return c.Reads + c.Writes }

func (c *Count) add(other Count) { c.Reads, c.Writes = c.Reads+other.Reads, c.Writes+other.Writes }

// A Summary lists the busiest first.
type Summary struct {
	Total   Count    `json:"total"`
	Tags    []Tag    `json:"tags"`
	Groups  []Group  `json:"groups"`
	Clients []Client `json:"clients"`
}

// A Tag is a hash tag, or a key that has none. Its name is escaped, as in a Go literal.
type Tag struct {
	Name  string          `json:"tag"`
	Group cluster.GroupID `json:"group"`
	Count
}

// A Group is the traffic of all its tags.
type Group struct {
	ID cluster.GroupID `json:"group"`
	Count
}

// A Client is the connections that share a host and a name.
type Client struct {
	Name string `json:"client"`
	Count
}

// Merge adds summaries up.
func Merge(summaries ...Summary) (all Summary) {
	for _, s := range summaries {
		all.Total.add(s.Total)
		all.Tags, all.Groups, all.Clients = append(all.Tags, s.Tags...), append(all.Groups, s.Groups...), append(all.Clients, s.Clients...)
	}
	all.Tags = busiest(all.Tags, Listed, func(t *Tag) *Count { return &t.Count })
	all.Groups = busiest(all.Groups, len(all.Groups), func(g *Group) *Count { return &g.Count })
	all.Clients = busiest(all.Clients, Listed, func(c *Client) *Count { return &c.Count })
	return all
}

// busiest adds up the rows that differ only in their counts, and returns the largest sums.
func busiest[Row comparable](rows []Row, most int, count func(*Row) *Count) []Row {
	sums, places := []Row{}, map[Row]int{}
	var key Row
	for i := range rows {
		key = rows[i]
		*count(&key) = Count{}
		place, known := places[key]
		if !known {
			place = len(sums)
			places[key], sums = place, append(sums, key)
		}
		count(&sums[place]).add(*count(&rows[i]))
	}
	sort.SliceStable(sums, func(i, j int) bool { return count(&sums[i]).Sum() > count(&sums[j]).Sum() })
	return sums[:min(len(sums), most)]
}

// Printable escapes text as Go's literals do, so that any bytes survive JSON, and none acts on a terminal.
func Printable(text []byte) string {
	quoted := strconv.Quote(string(text))
	return quoted[1 : len(quoted)-1]
}

// hotShare is the part of all traffic from which a tag is hot. One of 64 equal sections has a third of that.
const hotShare = 0.05

// A Crowd is hot tags that share a group, and so one leader and its links.
type Crowd struct {
	Group cluster.GroupID `json:"group"`
	Tags  []string        `json:"tags"`
}

// Crowds returns them, the one with the busiest tag first.
func (s Summary) Crowds() (crowds []Crowd) {
	for _, t := range s.Tags {
		if t.Sum() < hotShare*s.Total.Sum() {
			break
		}
		if i := slices.IndexFunc(crowds, func(c Crowd) bool { return c.Group == t.Group }); i >= 0 {
			crowds[i].Tags = append(crowds[i].Tags, t.Name)
		} else {
			crowds = append(crowds, Crowd{t.Group, []string{t.Name}})
		}
	}
	return slices.DeleteFunc(crowds, func(c Crowd) bool { return len(c.Tags) < 2 })
}
