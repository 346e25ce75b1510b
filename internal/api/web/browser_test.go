package web_test

import (
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
)

// tab is a page open in Chromium. Its test fails if the page throws, or breaks its own policy.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func openBrowser(t *testing.T) *tab {
	t.Helper()
	program, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	options := []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(program), chromedp.Headless, chromedp.DisableGPU, chromedp.NoFirstRun, chromedp.WindowSize(1400, 1400),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), // Chromium does not start as root otherwise
	}
	for _, flag := range []string{
		"disable-quic", "disable-background-networking", "disable-component-update", "disable-sync",
		"disable-dev-shm-usage", "disable-extensions", "disable-default-apps", "disable-software-rasterizer",
		"disable-back-forward-cache",
	} {
		options = append(options, chromedp.Flag(flag, true))
	}
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages := chromedp.Console(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for m, err := range messages {
			if err != nil {
				return
			}
			if m.Source != "network" && (m.IsException() || m.Type == chromedp.ConsoleError) {
				t.Errorf("the page's console: %s", m)
			}
		}
	})
	t.Cleanup(func() {
		closeTab()
		stopBrowser()
		watching.Wait()
	})
	return &tab{t, ctx}
}

func (b *tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, 30*time.Second)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		b.t.Fatalf("%v; the page says:\n%s", err, evaluate[string](b, "document.body.innerText"))
	}
}

func evaluate[T any](b *tab, expression string) T {
	b.t.Helper()
	v, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](expression))
	if err != nil {
		b.t.Fatalf("%s: %v", expression, err)
	}
	return v
}

// until waits for a JavaScript condition to hold.
func (b *tab) until(condition string) {
	b.t.Helper()
	began := time.Now()
	deadline := began.Add(30 * time.Second)
	for !evaluate[bool](b, "Boolean("+condition+")") {
		// Each look costs the browser work, so a long wait looks less often.
		pause := min(20*time.Millisecond+time.Since(began)/2, 400*time.Millisecond)
		if now := <-time.After(pause); now.After(deadline) {
			b.t.Fatalf("never true: %s; the page says:\n%s", condition, evaluate[string](b, "document.body.innerText"))
		}
	}
}

// shows waits until the first element that matches has some text.
func (b *tab) shows(selector, text string) {
	b.t.Helper()
	b.until(fmt.Sprintf("document.querySelector(%q)?.innerText.includes(%q)", selector, text))
}

// counts waits until a number of elements match.
func (b *tab) counts(selector string, n int) {
	b.t.Helper()
	b.until(fmt.Sprintf("document.querySelectorAll(%q).length === %d", selector, n))
}

// place returns the point at the given fractions of an element's width and height.
func (b *tab) place(selector string, across, down float64) (x, y float64) {
	b.t.Helper()
	box := evaluate[[4]float64](b, fmt.Sprintf(
		"[document.querySelector(%q).getBoundingClientRect()].flatMap(r => [r.x, r.y, r.width, r.height])", selector))
	return box[0] + across*box[2], box[1] + down*box[3]
}

func (b *tab) click(selector string) {
	b.t.Helper()
	evaluate[bool](b, fmt.Sprintf(`(document.querySelector(%q).scrollIntoView({block: "nearest"}), true)`, selector))
	b.do(chromedp.MouseClickXY(b.place(selector, 0.5, 0.5)))
}

// enter replaces what a field holds, and presses Enter.
func (b *tab) enter(selector, text string) {
	b.t.Helper()
	evaluate[bool](b, fmt.Sprintf("(document.querySelector(%q).value = '', true)", selector))
	b.do(chromedp.SendKeys(chromedp.CSS(selector), text+"\r"))
}

// open goes to an address, in which the last value of a parameter counts, and waits for its answer.
func (b *tab) open(address string) {
	b.t.Helper()
	u, err := url.Parse(address)
	if err != nil {
		b.t.Fatal(err)
	}
	view := u.Query()
	for name, values := range view {
		view[name] = values[len(values)-1:]
	}
	u.RawQuery = view.Encode()
	b.do(chromedp.Navigate(u.String()))
	b.counts("#answer[aria-busy=false]", 1)
}

// choose picks an option of a list.
func (b *tab) choose(selector, value string) {
	b.t.Helper()
	evaluate[bool](b, fmt.Sprintf(
		`Object.assign(document.querySelector(%q), {value: %q}).dispatchEvent(new Event("change"))`, selector, value))
}

// press presses keys on an element, or, given no selector, on whatever has the focus.
func (b *tab) press(selector, keys string) {
	b.t.Helper()
	if selector != "" {
		b.until(fmt.Sprintf(
			"[document.querySelector(%q)].every(e => (e?.focus(), e === document.activeElement))", selector))
	}
	b.do(chromedp.KeyEvent(keys))
}

// phone makes the screen a touch screen of 360 pixels, and returns the function that undoes that.
func (b *tab) phone() (undo func()) {
	b.t.Helper()
	b.do(chromedp.EmulateViewport(360, 740, chromedp.EmulateMobile, chromedp.EmulateTouch))
	return func() { b.do(chromedp.EmulateViewport(1400, 1400)) }
}

// tap touches the point at the given fractions of an element's width and height.
func (b *tab) tap(selector string, across, down float64) {
	b.t.Helper()
	evaluate[bool](b, fmt.Sprintf(`(document.querySelector(%q).scrollIntoView({block: "center"}), true)`, selector))
	x, y := b.place(selector, across, down)
	for _, event := range []input.DispatchTouchEventParams{
		{Type: "touchStart", TouchPoints: []*input.TouchPoint{{X: x, Y: y}}},
		{Type: "touchEnd", TouchPoints: []*input.TouchPoint{}},
	} {
		if _, err := chromedp.Call(b.ctx, input.DispatchTouchEvent, event); err != nil {
			b.t.Fatal(err)
		}
	}
}

// download presses the button for CSV, and reads the file that arrives.
func (b *tab) download(name string) [][]string {
	b.t.Helper()
	dir := b.t.TempDir()
	allow := browser.SetDownloadBehaviorParams{
		Behavior: browser.SetDownloadBehaviorBehaviorAllow, DownloadPath: dir, EventsEnabled: new(true),
	}
	if _, err := chromedp.CallBrowser(b.ctx, browser.SetDownloadBehavior, allow); err != nil {
		b.t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(b.ctx, 30*time.Second)
	defer cancel()
	progress := chromedp.BrowserEvents(ctx, browser.DownloadProgress)
	b.click("#csv")
	for event, err := range progress {
		if err != nil || event.State != browser.DownloadProgressStateInProgress {
			break
		}
	}
	file, err := os.ReadFile(filepath.Join(dir, name))
	if err != nil {
		b.t.Fatal(err)
	}
	rows, err := csv.NewReader(bytes.NewReader(file)).ReadAll()
	if err != nil {
		b.t.Fatalf("%v: %s", err, file)
	}
	return rows
}
