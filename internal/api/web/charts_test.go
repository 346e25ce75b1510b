package web_test

import (
	"encoding/json"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/api/web"
)

// fiveBuckets is a complete cell, a gap, a pause, a complete cell and an unbounded tail.
const fiveBuckets = `{"from": 1798761600000, "to": 1798761900000, "step": 60000, "width": 600, "height": 200,
	"scale": [0, 9], "series": {
	"labels": {"site": "<script>"},
	"observed": [4, 3, "NaN", 5, "NaN"], "lower": [4, 2, "NaN", 5, 0], "upper": [4, 9, "NaN", 5, "Infinity"],
	"stored": [2, 1, 0, 2, 0], "missing": [0, 1, 0, 0, 2], "in_tail": [0, 0, 0, 0, 2]}}`

func postChart(body string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	web.Charts().ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/ui/charts", strings.NewReader(body)))
	return w
}

// pieces counts the separate stretches of each class of path in a drawing, and checks that the
// drawing holds nothing that the page's policy forbids.
func pieces(t *testing.T, w *httptest.ResponseRecorder) map[string]int {
	t.Helper()
	var reply struct{ SVG string }
	if err := json.Unmarshal(w.Body.Bytes(), &reply); err != nil || w.Code != http.StatusOK {
		t.Fatalf("status %d, body %s: %v", w.Code, w.Body, err)
	}
	if strings.Contains(reply.SVG, "style") || strings.Contains(reply.SVG, "script") {
		t.Errorf("the drawing has a style or a script: %s", reply.SVG)
	}
	var drawing struct {
		Paths []struct {
			Class string `xml:"class,attr"`
			D     string `xml:"d,attr"`
		} `xml:"path"`
	}
	if err := xml.Unmarshal([]byte(reply.SVG), &drawing); err != nil {
		t.Fatal(err)
	}
	counts := map[string]int{}
	for _, p := range drawing.Paths {
		class, _, _ := strings.Cut(p.Class, " ")
		counts[class] += strings.Count(p.D, "M")
	}
	return counts
}

func TestChartNeverDrawsAcrossAHole(t *testing.T) {
	got := pieces(t, postChart(fiveBuckets))
	for class, want := range map[string]int{"complete": 2, "incomplete": 1, "band": 2, "gap": 1, "tail": 1, "unbounded": 1} {
		if got[class] != want {
			t.Errorf("%d stretches of %s, want %d", got[class], class, want)
		}
	}
}

func TestABandNeitherCollapsesIntoALineNorEndsAtTheChartsEdge(t *testing.T) {
	drawn := func(lower, upper float64) *httptest.ResponseRecorder {
		return postChart(fmt.Sprintf(`{"from": 0, "to": 1000, "step": 1000, "width": 400, "height": 200, "scale": [0, 100],
			"series": {"observed": ["NaN"], "lower": [%v], "upper": [%v], "presence": ["certain"]}}`, lower, upper))
	}
	if got := pieces(t, drawn(50, 5000)); got["unbounded"] != 1 {
		t.Errorf("a band that leaves the chart is drawn as %v", got)
	}
	var rows []int
	for _, path := range regexp.MustCompile(`u003cpath.*?u003e`).FindAllString(drawn(50, 50.01).Body.String(), -1) {
		for _, corner := range regexp.MustCompile(`[ML] \d+ (\d+)`).FindAllStringSubmatch(path, -1) {
			if row, _ := strconv.Atoi(corner[1]); strings.Contains(path, "band") {
				rows = append(rows, row)
			}
		}
	}
	if len(rows) == 0 || slices.Max(rows)-slices.Min(rows) < 4 {
		t.Errorf("a narrow band has corners in the rows %v", rows)
	}
}

func TestChartRefusesWhatItCannotDraw(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`"step": 60000`, `"step": 0`, "step must be"},
		{`"step": 60000`, `"step": 1`, "limit 20000"},
		{`"width": 600`, `"width": 60000`, "pixels"},
		{`[0, 0, 0, 0, 2]`, `[0]`, "a column of the series has 1"},
		{`"step": 60000`, `"edges": [1798761600000, 5, 1798761900000]`, "edges must rise"},
		{`"step": 60000`, `"step": 60000, "tz": "Mars"`, "no time zone"},
		{`"step": 60000`, `"step": 60000, "others": [{}]`, "a column of the series has 0"},
		{`"step": 60000`, `"step": 60000, "others": [{}` + strings.Repeat(", {}", 11) + "]", "limit 12"},
		{`"height"`, `"tall"`, "tall"},
		{`<script>`, strings.Repeat("x", 5<<20), "too_large"},
	} {
		w := postChart(strings.Replace(fiveBuckets, c.old, c.new, 1))
		if w.Code/100 != 4 || !strings.Contains(w.Body.String(), c.want) {
			t.Errorf("with %.20s: status %d, %s; want a refusal with %q", c.new, w.Code, w.Body, c.want)
		}
	}
}

func FuzzChart(f *testing.F) {
	f.Add(fiveBuckets)
	huge := strings.NewReplacer("9,", "1.7e308,", " 2,", " -1.7e308,", "[0, 9]", "[-1.7e308, 1.7e308]")
	f.Add(huge.Replace(fiveBuckets))
	f.Add(`{"from":1,"to":2,"step":5,"width":100,"height":100,"scale":[0,5e-324],
		"series":{"observed":[5e-324],"lower":["NaN"],"upper":[0],"stored":[1],"missing":[1],"in_tail":[0]}}`)
	f.Fuzz(func(t *testing.T, body string) {
		if w := postChart(body); w.Code/100 != 4 {
			pieces(t, w)
		}
	})
}
