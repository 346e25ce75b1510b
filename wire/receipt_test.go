package wire

import (
	"strings"
	"testing"
)

func TestWhichReceiptAProducerKeeps(t *testing.T) {
	for name, c := range map[string]struct{ held, sent, got, want Receipt }{
		"the first":                          {"", "", "a.7.x", "a.7.x"},
		"a later revision":                   {"a.7.x", "a.6.x", "a.10.x", "a.10.x"},
		"not the same revision again":        {"a.7.x", "a.7.x", "a.7.y", "a.7.x"},
		"not a late reply":                   {"a.7.x", "a.5.x", "a.6.x", "a.7.x"},
		"an earlier one, which has seen it":  {"a.7.x", "a.7.x", "a.6.x", "a.6.x"},
		"not a reply without one":            {"a.7.x", "a.7.x", "", "a.7.x"},
		"not one that is too long":           {"", "", Receipt("a.7." + strings.Repeat("x", MaxReceipt)), ""},
		"another series, which has seen it":  {"a.7.x", "a.7.x", "b.2.x", "b.2.x"},
		"not another series, which has not":  {"a.7.x", "a.6.x", "b.9.x", "a.7.x"},
		"a sound one in place of a bad copy": {"\x00?", "\x00?", "a.1.x", "a.1.x"},
	} {
		if got := c.held.Next(c.sent, c.got); got != c.want {
			t.Errorf("%s: kept %q, want %q", name, got, c.want)
		}
	}
}
