package catalog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestPatternsMatchAsTheRegexpPackageDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	join := func(most int, pieces ...string) (text string) {
		for range random.IntN(most + 1) {
			text += pieces[random.IntN(len(pieces))]
		}
		return text
	}
	// The letters include those that only case folding or only normalisation takes for others.
	letters := []string{"a", "a", "A", "k", "K", "\u212a", "s", "ſ", "2", "²", "é", "É", "İ", "i", "ß", "-", "."}
	plain := append([]string{`\.`, `\-`, "|", "|", "|"}, letters...)
	odd := append([]string{".*", ".+", "*", "?", "(", ")", "[a-k]", "^", "$", "(?i)", `\Q`, `\d`, "{2}", `\`}, plain...)
	lists := 0
	for i := range 20_000 {
		middle := join([]int{4, 60}[i%2], plain...) + join(1, ".*", ".+")
		if i%3 == 0 {
			middle = join(6, odd...)
		}
		if i%5 < 2 {
			middle = join(1, letters...) + "(" + join(1, "?:") + middle + ")" + join(2, odd...)
		}
		text := join(1, "(?i)") + join(1, "^") + middle + join(1, "$")
		m, err := new(MatcherSet).New(labels.MatchRegexp, "l", text)
		whole, wrong := regexp.Compile("(?s)" + text)
		if _, alone := regexp.Compile(text); (err != nil) != (alone != nil) {
			t.Fatalf("%q: got %v, want %v", text, err, alone)
		}
		if err != nil || wrong != nil {
			continue
		}
		lists += one(m.pattern.list != nil)
		whole.Longest()
		for range 20 {
			value := join(3, letters...)
			if want := reflect.DeepEqual(whole.FindStringIndex(value), []int{0, len(value)}); m.Matches(value) != want {
				t.Fatalf("%q matches %q: want %v", text, value, want)
			}
		}
	}
	if lists < 5000 {
		t.Errorf("only %d of the patterns were taken as lists", lists)
	}
}

func TestMatchersAreReadAsPrometheusReadsThem(t *testing.T) {
	same := func(a *Matcher, b *labels.Matcher) bool {
		return a.Type == b.Type && a.Name == b.Name && a.Value == b.Value
	}
	for _, text := range []string{
		`a="b"`, `a=~'n[0-9]{2}'`, "a=~`n{2}`,b!='{'", `"a.b"="}"`, `'a{'!~"x",`, `sum="1", by != "\u00e9\n"`, "a='b' # {\n",
		``, `a`, `a=b`, `a="b" c="d"`, `,`, `a="b",,`, `a=="b"`, `a=~"("`, `a=~")("`, `a="b`, `a="\q"`, `1="b"`, `a:b="c"`,
	} {
		want, wrong := parser.NewParser(parser.Options{}).ParseMetricSelector("{" + text + "}")
		for _, form := range []string{"{" + text + "}", "# comment\n{" + text + "}", strings.TrimSuffix(text, " # {\n")} {
			got, err := ParseMatchers(form)
			if (err != nil) != (wrong != nil) || err != nil && !wire.HasCode(err, wire.CodeInvalid) {
				t.Errorf("%s: got %v, want %v", form, err, wrong)
			}
			if err == nil && !slices.EqualFunc(got, want, same) {
				t.Errorf("%s: got %s, want %s", form, got, want)
			}
		}
	}
	if got, err := ParseMatchers("machine=\"a\ufffd\ufffc\""); err != nil || !got[0].Matches("a\ufffd\ufffc") {
		t.Errorf("a name with a replacement character: %v, %v", got, err)
	}
}

func allocatedBy(work func()) int64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int64(after.TotalAlloc - before.TotalAlloc)
}

func TestMatchersTakeNoMoreMemoryThanTheySayOrAreRefused(t *testing.T) {
	pattern := func(piece string, n int) string { return "a=~" + strconv.Quote(strings.Repeat(piece, n)) }
	for text, fits := range map[string]bool{
		pattern(".{1000}", 50): true, pattern(".{1000}", 500): false, pattern("(a{30}b?){30}", 1000): false,
		strings.Repeat(pattern("x{1000}", 10)+",", 30): false, strings.Repeat(`a!="b",`, 50_000): true,
		pattern(`\pL`, 100): true, pattern(`\pL{900}`, 1): true, pattern(`\pL`, 10_000): false,
		pattern(`(?i)[a-\x{10ffff}]`, 1000): false, pattern("(a|b)*", 5000): false,
		pattern("(a|b)*", 500): true, pattern("(?:a|b)*", 5000): true, pattern("n0001.site001|", 70_000): true,
		pattern("|", 500_000): true, pattern("a", 2<<20): false,
	} {
		var set MatcherSet
		var err error
		took := allocatedBy(func() {
			var matchers Matchers
			matchers, err = set.Parse(text)
			for _, m := range matchers {
				m.Matches("value")
			}
		})
		// This counts garbage too, which is about as much again as what is held at once.
		said := ParseMemory(len(text)) + set.Memory()
		if fits != (err == nil) || !fits && !wire.HasCode(err, wire.CodeTooLarge) || took > 2*said+4<<20 {
			t.Errorf("%.40s…: allocated %d bytes, said %d; %v", text, took, said, err)
		}
	}
}

func inTurn(_ time.Duration, tasks int, run func(int) error) (err error) {
	for i := 0; i < tasks && err == nil; i++ {
		err = run(i)
	}
	return err
}

func TestNarrowedMatchersSelectTheSame(t *testing.T) {
	s := federation(t, 3000, 100)
	named := fmt.Sprintf(`{machine=~%q,gpu!="a40"}`, regexp.QuoteMeta(s.MachineByID(5).Name)+"|absent")
	for _, text := range append(selections, named, `{machine!~"(.?){300}7.*"}`) {
		matchers, err := ParseMatchers(text)
		if err != nil {
			t.Fatal(err)
		}
		narrowed, err := s.Narrow(t.Context(), matchers, nil, inTurn)
		want := s.Select("queue", matchers)
		if err != nil || !reflect.DeepEqual(s.Select("queue", narrowed), want) {
			t.Errorf("%s selects others once it is narrowed (%v)", text, err)
		}
		if most := s.MostMatched(matchers); most < len(s.SelectMachines(matchers)) {
			t.Errorf("%s selects more than %d machines", text, most)
		}
		for _, selected := range want[:min(len(want), 2)] {
			id := selected.Slice.ID
			narrowed, err := s.Narrow(t.Context(), matchers, []uint32{id}, inTurn)
			if err != nil || !reflect.DeepEqual(s.Select("queue", narrowed), []Selected{selected}) {
				t.Errorf("%s selects others within slice %d (%v)", text, id, err)
			}
		}
	}
	costly, _ := ParseMatchers(`machine=~".*7.*x"`)
	gone, leave := context.WithCancel(t.Context())
	leave()
	if _, err := s.Narrow(gone, costly, nil, inTurn); !costly.Costly() || !errors.Is(err, context.Canceled) {
		t.Errorf("for an asker who has left: %v", err)
	}
}

func BenchmarkListOfNames(b *testing.B) {
	names := make([]string, 40_000)
	for i := range names {
		names[i] = fmt.Sprintf("n%04d.site%03d", i/300, i%300)
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	list := strings.Join(names[:4000], "|")
	ours, _ := new(MatcherSet).New(labels.MatchRegexp, "machine", list)
	theirs := labels.MustNewMatcher(labels.MatchRegexp, "machine", list)
	for name, matches := range map[string]func(string) bool{"search": ours.Matches, "regexp": theirs.Matches} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				matches(names[i*7%len(names)])
			}
		})
	}
}
