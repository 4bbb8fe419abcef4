package main

import (
	"cmp"
	"image/color"
	"slices"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg/draw"
)

// A faultRow holds the slowest write of each fault of one kind, for one setup, over all runs.
type faultRow struct {
	Kind    string   `json:"kind"`
	Setup   string   `json:"setup"`
	Slowest []number `json:"slowest_write_ms"`
}

func (s *sheet) addFaults(kind, setup string, slowest []float64) {
	i := slices.IndexFunc(s.FaultRows, func(row faultRow) bool { return row.Kind == kind && row.Setup == setup })
	if i < 0 {
		i = len(s.FaultRows)
		s.FaultRows = append(s.FaultRows, faultRow{Kind: kind, Setup: setup})
	}
	for _, value := range slowest {
		s.FaultRows[i].Slowest = append(s.FaultRows[i].Slowest, number(value))
	}
}

// sortedFaultRows returns the rows by kind, as they were run, and then by setup.
func (s *sheet) sortedFaultRows() []faultRow {
	rank := func(row faultRow) int { return slices.Index(s.Settings.Kinds, row.Kind) }
	return slices.SortedFunc(slices.Values(s.FaultRows), func(a, b faultRow) int {
		return cmp.Or(rank(a)-rank(b), strings.Compare(a.Setup, b.Setup))
	})
}

var kindHeadings = map[string]string{"kill": "LEADER KILLED", "pause": "LEADER PAUSED", "cut": "LEADER CUT OFF"}

// drawFaults charts every fault as a dot, in rows from the top down.
func (s *sheet) drawFaults(path string) error {
	p := plot.New()
	p.X.Label.Text = "slowest write of each fault, ms (log scale)"
	grid := plotter.NewGrid()
	grid.Horizontal.Color, grid.Vertical.Color = color.Gray{240}, color.Gray{215}
	p.Add(grid)

	var labels plot.ConstantTicks
	addLabel := func(text string) (y float64) {
		y = -float64(len(labels))
		labels = append(labels, plot.Tick{Value: y, Label: text})
		return y
	}
	rows := s.sortedFaultRows()
	for i, row := range rows {
		if i == 0 || row.Kind != rows[i-1].Kind {
			addLabel(" ")
			addLabel(kindHeadings[row.Kind])
		}
		dots, err := row.dots(addLabel(row.Setup))
		if err != nil {
			return err
		}
		p.Add(dots)
	}
	p.X.Min, p.X.Max = min(p.X.Min, 1), max(p.X.Max, 20_000)
	p.Y.Min, p.Y.Max = 0.5-float64(len(labels)), -0.5
	p.X.Scale, p.X.Tick.Marker, p.Y.Tick.Marker = plot.LogScale{}, readable{plot.LogTicks{}}, labels
	p.Y.Tick.Length, p.Y.Width, p.X.Label.Padding = 0, 0, 6
	return saveSVG(p, path)
}

// dots draws a write that was never answered at retryLimit.
func (row faultRow) dots(y float64) (*plotter.Scatter, error) {
	var xys plotter.XYs
	for _, slowest := range row.Slowest {
		if !slowest.finite() {
			slowest = number(ms(retryLimit))
		}
		xys = append(xys, plotter.XY{X: float64(slowest), Y: y})
	}
	dots, err := plotter.NewScatter(xys)
	if err != nil {
		return nil, err
	}
	c := colours[1]
	if strings.HasPrefix(row.Setup, "etcd") {
		c = colours[0]
	}
	dots.Color, dots.Shape, dots.Radius = color.NRGBA{c.R, c.G, c.B, 130}, draw.CircleGlyph{}, 3
	return dots, nil
}
