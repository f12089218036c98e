package main

import (
	"image/color"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
)

const chartWidth, chartHeight vg.Length = 680, 360

// seriesColors is from the Okabe-Ito palette, which is distinguishable with color vision deficiency.
var seriesColors = []color.RGBA{
	{0, 114, 178, 255}, {213, 94, 0, 255}, {0, 158, 115, 255}, {204, 121, 167, 255}, {230, 159, 0, 255}, {86, 180, 233, 255},
}

var seriesShapes = []draw.GlyphDrawer{draw.CircleGlyph{}, draw.BoxGlyph{}, draw.PyramidGlyph{}, draw.RingGlyph{}, draw.SquareGlyph{}}

func buildChart(allSeries []series, o options) (*plot.Plot, error) {
	plot.DefaultFont = font.Font{Typeface: "Liberation", Variant: "Sans"}
	chart := plot.New()
	chart.Title.Text, chart.X.Label.Text, chart.Y.Label.Text = o.Title, o.XLabel, o.YLabel
	chart.Title.TextStyle.Font.Size, chart.Title.Padding = 14, 10
	chart.X.Label.Padding, chart.Y.Label.Padding = 6, 6
	chart.Legend.TextStyle.Font.Size, chart.Legend.Padding = 11, 3
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = color.Gray{Y: 215}, color.Gray{Y: 215}
	chart.Add(grid)
	for index, s := range allSeries {
		line, markers, err := plotter.NewLinePoints(s.points)
		if err != nil {
			return nil, err
		}
		line.Color, line.Width = seriesColors[index%len(seriesColors)], 1.75
		markers.Color, markers.Shape, markers.Radius = line.Color, seriesShapes[index%len(seriesShapes)], 3
		chart.Add(line, markers)
		chart.Legend.Add(s.name, line, markers)
	}
	configureAxis(&chart.X, o.LogX)
	if o.Limit != nil {
		if err := checkCoordinate("--limit", *o.Limit, o.LogY); err != nil {
			return nil, err
		}
		line := &plotter.Line{
			XYs:       plotter.XYs{{X: chart.X.Min, Y: *o.Limit}, {X: chart.X.Max, Y: *o.Limit}},
			LineStyle: draw.LineStyle{Color: color.Gray{Y: 80}, Width: 1, Dashes: []vg.Length{5, 4}},
		}
		chart.Add(line)
		chart.Legend.Add(o.LimitLabel, line)
	}
	configureAxis(&chart.Y, o.LogY)
	return chart, nil
}

// drawChart puts the legend to the right of the axes, where it cannot overlap a series.
func drawChart(chart *plot.Plot, canvas draw.Canvas) {
	const margin = 12
	// The SVG canvas is transparent, which would make the text unreadable on a dark page.
	canvas.SetColor(color.White)
	canvas.Fill(canvas.Path())
	canvas = draw.Crop(canvas, margin, -margin, margin, -margin)
	legend := chart.Legend
	legend.Top, legend.Left, legend.YOffs = true, true, -2*margin
	legendWidth := legend.Rectangle(canvas).Size().X
	chart.Legend = plot.NewLegend()
	chart.Draw(draw.Crop(canvas, 0, -legendWidth-margin, 0, 0))
	legend.Draw(draw.Crop(canvas, canvas.Size().X-legendWidth, 0, 0, 0))
}
