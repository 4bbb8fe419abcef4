package main

import (
	"bytes"
	"image/color"
	"math"
	"os"
	"slices"
	"time"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"github.com/tallyhoe/verdict/internal/lab/load"
)

// A series is a line on a chart, whose second coordinate is in milliseconds.
type series struct {
	Name   string  `json:"name"`
	Points []point `json:"points"`
}

type point [2]number

func (s series) highest() (top number) {
	for _, p := range s.Points {
		top = max(top, p[1])
	}
	return top
}

// trace charts a fault, unless an earlier run had a worse one.
func (r *run) trace(o *outcome, i impact) {
	line := series{Name: r.name + ", " + load.Commas(o.Rate) + " ops/s"}
	for step, slowest := range i.Slowest {
		if slowest > 0 {
			line.Points = append(line.Points, point{number(ms(traceFrom + time.Duration(step)*traceStep)), number(ms(slowest))})
		}
	}
	traces := &r.sheet.Traces
	if at := slices.IndexFunc(*traces, func(s series) bool { return s.Name == line.Name }); at < 0 {
		*traces = append(*traces, line)
	} else if line.highest() > (*traces)[at].highest() {
		(*traces)[at] = line
	}
}

// These stay apart for the colour-blind. The first system, usually etcd, is orange.
var colours = []color.RGBA{{213, 94, 0, 255}, {0, 114, 178, 255}, {0, 158, 115, 255}, {204, 121, 167, 255}}

// draw writes the sheet's chart, if it has one. What was never answered is left out.
func (s *sheet) draw(path string) error {
	plot.DefaultFont = font.Font{Typeface: "Liberation", Variant: "Sans"}
	if s.FaultRows != nil {
		return s.drawFaults(path)
	}
	p, lines := plot.New(), s.Curves
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = s.Title, "operations a second", "p99, ms"
	if s.Traces != nil {
		lines = s.Traces
		p.Title.Text += ": each system's worst fault"
		p.X.Label.Text, p.Y.Label.Text = "when a write fell due, ms after the fault", "longest wait for a reply, ms"
	} else if lines == nil {
		return nil
	}
	grid := plotter.NewGrid()
	grid.Horizontal.Color, grid.Vertical.Color = color.Gray{225}, color.Gray{225}
	p.Add(grid)

	var names []string
	for _, l := range lines {
		var xys plotter.XYs
		for _, at := range l.Points {
			if at[1].finite() && at[1] > 0 {
				xys = append(xys, plotter.XY{X: float64(at[0]), Y: float64(at[1])})
			}
		}
		line, dots, err := plotter.NewLinePoints(xys)
		if err != nil {
			return err
		}
		if !slices.Contains(names, l.Name) {
			names = append(names, l.Name)
			p.Legend.Add(l.Name, line)
		}
		line.Color, line.Width = colours[slices.Index(names, l.Name)%len(colours)], 1.5
		dots.Color, dots.Shape = line.Color, draw.CircleGlyph{}
		if p.Add(line); s.Curves != nil {
			p.Add(dots)
		}
	}
	p.Y.Min, p.Y.Max = math.Pow(10, math.Floor(math.Log10(min(p.Y.Min, 1)))), math.Pow(10, math.Ceil(math.Log10(max(p.Y.Max, 10))))
	p.X.Min = min(p.X.Min, 0)
	p.Y.Scale, p.Y.Tick.Marker, p.X.Tick.Marker = plot.LogScale{}, readable{plot.LogTicks{}}, plot.TickerFunc(roundTicks)
	p.Legend.Top, p.Legend.Padding, p.Title.Padding, p.X.Label.Padding = true, 3, 6, 6
	return saveSVG(p, path)
}

// saveSVG adds a white margin, for pages that are dark.
func saveSVG(p *plot.Plot, path string) error {
	const margin = 12
	svg := vgsvg.New(22*vg.Centimeter, 12*vg.Centimeter)
	page := draw.New(svg)
	page.SetColor(color.White)
	page.Fill(page.Rectangle.Path())
	p.Draw(draw.Crop(page, margin, -margin, margin, -margin))
	var text bytes.Buffer
	if _, err := svg.WriteTo(&text); err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}

// roundTicks marks up to eight multiples of a round number.
func roundTicks(least, most float64) (ticks []plot.Tick) {
	step := math.Pow(10, math.Ceil(math.Log10((most-least)/8)))
	if (most-least)/step < 4 {
		step /= 2
	}
	for at := step * math.Ceil(least/step); at <= most; at += step {
		ticks = append(ticks, plot.Tick{Value: at, Label: number(at).String()})
	}
	return ticks
}

// readable labels ticks as figures are written.
type readable struct{ plot.Ticker }

// Ticks implements [plot.Ticker].
func (r readable) Ticks(least, most float64) []plot.Tick {
	ticks := r.Ticker.Ticks(least, most)
	for i, t := range ticks {
		if !t.IsMinor() {
			ticks[i].Label = number(t.Value).String()
		}
	}
	return ticks
}
