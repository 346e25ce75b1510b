package naming

import (
	"errors"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestAPortIsLeftOff(t *testing.T) {
	for given, want := range map[string]string{
		"wn1:9100": "wn1", "WN1.ayr:80": "WN1.ayr", "10.0.0.1:9100": "10.0.0.1", "[2001:db8::1]:9100": "2001:db8::1",
		"wn1": "wn1", "2001:db8::1": "2001:db8::1", ":9100": ":9100", "wn1:http": "wn1:http", "wn1:70000": "wn1:70000",
		"https://example.org:8443": "https://example.org:8443",
	} {
		if got := Machine(given); got != want {
			t.Errorf("%s is named %s, want %s", given, got, want)
		}
	}
}

// siteOf takes machines as NAME, which has the metric load, or NAME+METRIC.
func siteOf(told Told, machines string) *Site {
	var listed []wire.Machine
	for machine := range strings.FieldsSeq(machines) {
		name, metric, ok := strings.Cut(machine, "+")
		if !ok {
			metric = "load"
		}
		listed = append(listed, wire.Machine{Name: name, Streams: map[string]wire.Stream{metric: {}}})
	}
	return NewSite(told, listed)
}

func TestAnotherSpellingStopsUntilTold(t *testing.T) {
	for _, c := range []struct{ given, known string }{
		{"wn1:9100", "wn1:9100"}, {"wn1", "wn1:9100"}, {"wn1:9100", "wn1:9200"}, {"wn1:9100", "WN1"},
		{"wn1.ayr.example:9100", "wn1"}, {"wn1", "wn1.ayr.example"}, {"wn1.ayr.", "wn1.ayr"},
		{"[2001:DB8:0::1]:9100", "2001:db8::1"}, {"[::1]", "::1"}, {"::1", "[::1]:9100"}, {"::ffff:10.0.0.1", "10.0.0.1"},
	} {
		var clash *Clash
		if name, err := siteOf(Told{}, c.known+"+cpu").Resolve(c.given, "load"); !errors.As(err, &clash) || clash.Others[0] != c.known {
			t.Errorf("%s beside %s: got %q, %v", c.given, c.known, name, err)
		}
		for want, tolds := range map[string][]Told{
			c.known:          {{Alike: Same}, {Names: map[string]string{c.given: c.known}}, {Names: map[string]string{Machine(c.given): c.known}}},
			Machine(c.given): {{Alike: Distinct}, {Names: map[string]string{c.given: Machine(c.given)}}},
		} {
			for _, told := range tolds {
				if name, err := siteOf(told, c.known).Resolve(c.given, "load"); name != want {
					t.Errorf("%s beside %s, told %v: got %q, %v; want %s", c.given, c.known, told, name, err, want)
				}
			}
		}
	}
}

func TestResolve(t *testing.T) {
	for _, c := range []struct {
		what, site, given string
		told              Told
		want              string
	}{
		{what: "the same name", site: "wn1", given: "wn1:9100", want: "wn1"},
		{what: "other hosts", site: "wn10 wn1.b wn1/gpu0", given: "wn1.a", want: "wn1.a"},
		{what: "other addresses", site: "10 10.0.0.2", given: "10.0.0.1", want: "10.0.0.1"},
		{what: "ports that are kept", site: "gpu:0", given: "gpu:1", told: Told{KeepPort: true}, want: "gpu:1"},
		{what: "a kept port beside none", site: "wn1", given: "wn1:9100", told: Told{KeepPort: true}},
		{what: "two that were told apart", site: "n1 n1.bmc", given: "n1", want: "n1"},
		{what: "a metric that neither has", site: "n1+cpu n1.bmc+cpu", given: "n1", want: "n1"},
		{what: "a metric that the other has", site: "wn1+cpu WN1", given: "wn1"},
		{what: "readings that went to the other", site: "wn1 wn1:9100", given: "wn1:9100", told: Told{Alike: Same}},
		{what: "the same as one of two", site: "wn1.a wn1.b", given: "wn1", told: Told{Alike: Same}},
	} {
		if name, err := siteOf(c.told, c.site).Resolve(c.given, "load"); name != c.want || (err == nil) != (c.want != "") {
			t.Errorf("%s: got %q, %v; want %q", c.what, name, err, c.want)
		}
	}
}

func TestNewNamesClashWithEachOther(t *testing.T) {
	site := siteOf(Told{}, "")
	for _, given := range []string{"wn1:9100", "wn1:9200"} {
		if name, err := site.Resolve(given, "load"); name != "wn1" {
			t.Fatalf("%s: got %q, %v", given, name, err)
		}
	}
	if name, err := site.Resolve("WN1", "load"); err == nil {
		t.Errorf("WN1 was taken as %s", name)
	}
}
