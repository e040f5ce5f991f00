package report

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"strings"
)

// The plot's frame, in pixels. Its height is four decades, from 1 ms to 10 s.
const (
	plotLeft, plotRight = 56.0, 940.0
	plotTop, plotBottom = 50.0, 330.0
	plotDecades         = 4
)

// plot draws each second's latency as SVG, with the phases, faults and misses.
func (r *Report) plot() []byte {
	x := func(unix int64) float64 {
		return plotLeft + (plotRight-plotLeft)*float64(unix-r.Overall.Unix)/float64(r.Overall.Seconds)
	}
	y := func(ms float64) float64 {
		return plotBottom - (plotBottom-plotTop)*min(1, math.Log10(max(1, ms))/plotDecades)
	}
	svg := bytes.NewBufferString(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 960 360" font-family="sans-serif" font-size="12">` +
		`<title>Latency in each second</title><rect width="960" height="360" fill="white"/>` + "\n")
	text := func(x, y float64, attributes, s string) {
		fmt.Fprintf(svg, "<text x=\"%.1f\" y=\"%.1f\" %s>%s</text>\n", x, y, attributes, html.EscapeString(s))
	}
	for i, p := range r.Phases {
		fmt.Fprintf(svg, "<path d=\"M%.1f %gH%.1fV%gH%.1fz\" fill=%q/>\n",
			x(p.Unix), plotTop, x(p.Unix+p.Seconds), plotBottom, x(p.Unix), []string{"#f0f0f0", "#e4eaf2"}[i%2])
		text(x(p.Unix)+2, plotTop-4, "", p.Name)
	}
	for decade, label := range []string{"1 ms", "10 ms", "100 ms", "1 s", "10 s"} {
		at := y(math.Pow10(decade))
		fmt.Fprintf(svg, "<path d=\"M%g %.1fH%g\" stroke=\"#ccc\"/>\n", plotLeft, at, plotRight)
		text(plotLeft-6, at+4, `text-anchor="end"`, label)
	}
	for i, s := range r.seconds {
		if i%max(10, (len(r.seconds)+99)/100*10) == 0 {
			text(x(s.Unix), plotBottom+18, `text-anchor="middle"`, fmt.Sprintf("%d s", i))
		}
		if len(s.Events) > 0 {
			fmt.Fprintf(svg, "<path d=\"M%.1f %gV%g\" stroke=\"black\" stroke-dasharray=\"3\"/>\n", x(s.Unix), plotTop, plotBottom)
			text(x(s.Unix)+3, plotTop+26, "", fmt.Sprintf("%.24s", strings.Join(s.Events, "; ")))
		}
		if s.Jobs.Complete < s.Jobs.Jobs {
			text(x(s.Unix), plotTop+12, `fill="#c00"`, "×")
		}
	}
	for i, series := range []struct {
		name, colour string
		ms           func(*Period) float64
	}{
		{"search p50", "#0072b2", func(p *Period) float64 { return p.Jobs.P50 }},
		{"search p99", "#d55e00", func(p *Period) float64 { return p.Jobs.P99 }},
		{"acknowledgement p99", "#009e73", func(p *Period) float64 { return p.Ingest.P99 }},
	} {
		fmt.Fprintf(svg, "<polyline fill=\"none\" stroke=%q stroke-width=\"1.5\" points=\"", series.colour)
		for _, s := range r.seconds {
			if ms := series.ms(&s); ms > 0 {
				fmt.Fprintf(svg, "%.1f,%.1f ", (x(s.Unix)+x(s.Unix+1))/2, y(ms))
			}
		}
		svg.WriteString("\"/>\n")
		text(plotLeft+100*float64(i), 20, fmt.Sprintf("fill=%q", series.colour), series.name)
	}
	text(plotRight, 20, `text-anchor="end" fill="#c00"`, "× an answer was not complete")
	return append(svg.Bytes(), "</svg>\n"...)
}
