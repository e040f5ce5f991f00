//go:build external

package web_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// timeSearch repeats the search on show. It gives the milliseconds to the first
// frame with new rows, to the verdict, and of the longest frame meanwhile.
const timeSearch = `(async () => {
	const start = performance.now(), old = document.querySelector('.rows .row');
	let first = 0, longest = 0;
	dispatchEvent(new KeyboardEvent('keydown', { key: 'r' }));
	for (let last = start; ;) {
		await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
		const now = performance.now();
		[longest, last] = [Math.max(longest, now - last), now];
		if (!old.isConnected && document.querySelector('.rows .row')) first ||= now - start;
		if (first && document.querySelector('.verdict.good')) return { 'first-rows': first, verdict: now - start, 'loading-frame': longest };
	}
})()`

// timeScroll moves a whole screen in each of 120 frames, from anywhere in the list.
const timeScroll = `(async () => {
	const list = document.querySelector('.list'), frames = [], room = list.scrollHeight - 6 * list.clientHeight;
	for (let top = Math.random() * room, last = await new Promise(requestAnimationFrame); frames.length < 120;) {
		list.scrollTop = top = (top + list.clientHeight) %% room;
		const now = await new Promise(requestAnimationFrame);
		frames.push(now - last);
		last = now;
	}
	frames.sort((a, b) => a - b);
	return { 'scroll-p50': frames[60], 'scroll-max': frames[119] };
})()`

// BenchmarkPage reports medians over its rounds, on the demo's logs. Run it with -benchtime 10x.
func BenchmarkPage(b *testing.B) {
	c := clustertest.Start(b, clustertest.Options{Nodes: 12, Args: []string{"--demo"}})
	asker := c.Client()
	clustertest.Eventually(b, "the history is in", func() error {
		count, err := asker.Count(b.Context(), client.CountRequest{Query: "*", From: "5s"})
		if err == nil && count.Total == 0 {
			return errors.New("no line is recent")
		}
		return err
	})
	for _, size := range []string{"500", "100000"} {
		b.Run(size, func(b *testing.B) {
			page, figures := openBrowser(b, "about:blank"), map[string][]float64{}
			page.do(chromedp.Navigate(c.URL() + patient + "&q=order+OR+level:info&size=" + size))
			page.expect(".verdict", "Complete")
			page.box(".rows .row", "")
			for b.Loop() {
				round := evaluate[map[string]float64](page, timeSearch)
				maps.Copy(round, evaluate[map[string]float64](page, timeScroll))
				for name, ms := range round {
					figures[name] = append(figures[name], ms)
				}
			}
			b.ReportMetric(0, "ns/op")
			for name, all := range figures {
				slices.Sort(all)
				b.ReportMetric(all[len(all)/2], name+"-ms")
			}
		})
	}
}
