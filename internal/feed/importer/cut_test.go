package importer

import (
	"fmt"
	"strings"
	"testing"
)

func TestACutLastField(t *testing.T) {
	var idleAndBusy string
	for i := range 60 {
		idleAndBusy += fmt.Sprintf("%d,%s\n", begin+i*interval, []string{"0", "41.333333"}[i%2])
	}
	last := fmt.Sprint(begin+60*interval, ",")
	padding := "#" + strings.Repeat(" ", diskBlock-len(idleAndBusy+last)-3) + "\n"
	for text, want := range map[string]string{
		idleAndBusy + last + "41.3":                   "seldom of the length",
		rows(0, "12") + last + "0.25\n" + last + "4.": "lacks its decimals",
		padding + idleAndBusy + last + "4":            "disk block",
		idleAndBusy + last + "0":                      "",
		idleAndBusy + last + "42.666666":              "",
		idleAndBusy + last + "142.666666":             "",
		idleAndBusy + last + "41.3\n":                 "",
	} {
		_, err := readText(t, text, Options{})
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("ending in %q: got %v, want %q", text[len(text)-12:], err, want)
		}
	}
}
