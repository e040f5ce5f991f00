//go:build external

package web_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	cdpbrowser "github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// browser is a fresh Chromium with one tab. An exception in the page, or a
// breach of its content security policy, fails the test.
type browser struct {
	t         testing.TB
	ctx       context.Context
	downloads string
}

func openBrowser(t testing.TB, url string) *browser {
	t.Helper()
	path, err := exec.LookPath(cmp.Or(os.Getenv("SHARDLIGHT_TEST_CHROMIUM"), "chromium"))
	if err != nil {
		t.Fatal(err, "(.ci/setup.d/browser.sh installs it)")
	}
	// Chromium leaves a socket in TMPDIR, and t.TempDir's path is too long for one.
	scratch, err := os.MkdirTemp("", "web")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(scratch) })
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.Env("TMPDIR="+scratch), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(clustertest.Patience))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium does not start as root with it
	}
	b := &browser{t: t, downloads: t.TempDir()}
	allocator, closeAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(allocator)
	b.ctx = ctx
	messages, read := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(read)
		for message, err := range messages {
			if err != nil {
				return
			}
			if message.IsException() || message.Source == "security" {
				t.Errorf("the page's console says: %v", message)
			}
		}
	}()
	t.Cleanup(func() {
		closeTab()
		closeAllocator()
		<-read
	})

	_, err = chromedp.CallBrowser(ctx, cdpbrowser.SetDownloadBehavior, cdpbrowser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: b.downloads})
	b.must(err)
	b.setZone("Asia/Kolkata")
	b.do(chromedp.EmulateViewport(1600, 900), chromedp.Navigate(url))
	return b
}

func (b *browser) setZone(name string) {
	_, err := chromedp.Call(b.ctx, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: name})
	b.must(err)
}

// newTab opens another tab of the same browser.
func (b *browser) newTab(url string) *browser {
	ctx, closeTab := chromedp.NewContext(b.ctx)
	b.t.Cleanup(closeTab)
	b.must(chromedp.Do(ctx, chromedp.Navigate(url)))
	return &browser{t: b.t, ctx: ctx}
}

func (b *browser) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

func (b *browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, clustertest.Patience)
	defer cancel()
	b.must(chromedp.Do(ctx, steps...))
}

// evaluate runs a script, and awaits its result. Each %s in it is an argument, as JSON.
func evaluate[T any](b *browser, script string, args ...any) T {
	b.t.Helper()
	for i, arg := range args {
		quoted, _ := json.Marshal(arg)
		args[i] = quoted
	}
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](fmt.Sprintf(script, args...), chromedp.EvalAwaitPromise))
	b.must(err)
	return result
}

const textScript = `[...document.querySelectorAll(%s)].filter((e) => e.checkVisibility()).map((e) => e.textContent).join('\n')`

// text returns the text of the visible elements that match a selector, one a line.
func (b *browser) text(selector string) string {
	b.t.Helper()
	return evaluate[string](b, textScript, selector)
}

// until waits for an expression to be true. The page may be loading meanwhile.
func (b *browser) until(what, expression string) {
	b.t.Helper()
	clustertest.Eventually(b.t, what, func() error {
		holds, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](expression))
		if err == nil && !holds {
			body, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
			err = fmt.Errorf("the page shows %.3000q", body)
		}
		return err
	})
}

func shows(selector, text string) string {
	quotedSelector, _ := json.Marshal(selector)
	quotedText, _ := json.Marshal(text)
	return fmt.Sprintf(textScript+".includes(%s)", quotedSelector, quotedText)
}

// expect waits until the text of a selector holds want.
func (b *browser) expect(selector, want string) {
	b.t.Helper()
	b.until(fmt.Sprintf("%s to show %q", selector, want), shows(selector, want))
}

// expectNo waits until the text of a selector lacks unwanted.
func (b *browser) expectNo(selector, unwanted string) {
	b.t.Helper()
	b.until(fmt.Sprintf("%s not to show %q", selector, unwanted), "!"+shows(selector, unwanted))
}

// copied clicks "Copy link", and returns the link.
func (b *browser) copied() string {
	b.t.Helper()
	evaluate[bool](b, `window.copied = '', navigator.clipboard.writeText = async (text) => { window.copied = text }, true`)
	b.click("button", "Copy link")
	b.until("the link", `window.copied !== ''`)
	return evaluate[string](b, `window.copied`)
}

// box waits for a visible element that matches a selector and whose text or
// label holds label. Once it has stopped moving, it returns its left, top, width and height.
func (b *browser) box(selector, label string) (box []float64) {
	b.t.Helper()
	clustertest.Eventually(b.t, fmt.Sprintf("%s with %q", selector, label), func() error {
		before := box
		evaluate[float64](b, `new Promise(requestAnimationFrame)`)
		box = evaluate[[]float64](b, `[...document.querySelectorAll(%s)]
			.filter((e) => e.checkVisibility() && !e.closest('.stale, :disabled') && (e.textContent + e.ariaLabel).includes(%s))
			.slice(0, 1).map((e) => e.getBoundingClientRect()).flatMap((r) => [r.x, r.y, r.width, r.height])`, selector, label)
		if len(box) == 0 || !slices.Equal(box, before) {
			return fmt.Errorf("the page shows %q", b.text("body"))
		}
		return nil
	})
	return box
}

func (b *browser) click(selector, label string) {
	b.t.Helper()
	box := b.box(selector, label)
	b.do(chromedp.MouseClickXY(box[0]+box[2]/2, box[1]+box[3]/2))
}

func (b *browser) press(keys string) {
	b.t.Helper()
	b.do(chromedp.KeyEvent(keys))
}

// typeOver replaces what an input holds.
func (b *browser) typeOver(selector, keys string) {
	b.t.Helper()
	b.box(selector, "")
	evaluate[bool](b, `{ const input = document.querySelector(%s); input.focus(); input.select(); true }`, selector)
	b.press(keys)
}

func (b *browser) query() string {
	return evaluate[string](b, `document.querySelector('#query').value`)
}

// export saves the result in a format, and returns the file.
func (b *browser) export(format, pattern string) string {
	b.t.Helper()
	b.click("button", "Export")
	b.click(".menu-item", format)
	return b.download(pattern)
}

// download waits for a file whose name fits a pattern, and returns it.
func (b *browser) download(pattern string) string {
	b.t.Helper()
	var data []byte
	clustertest.Eventually(b.t, "the download", func() (err error) {
		names, _ := filepath.Glob(filepath.Join(b.downloads, pattern))
		if len(names) == 0 {
			return fmt.Errorf("no file is named %s; the page says %q", pattern, b.text(".toast"))
		}
		data, err = os.ReadFile(names[0])
		if err == nil && len(data) == 0 {
			return fmt.Errorf("%s is empty", names[0])
		}
		return err
	})
	return string(data)
}
