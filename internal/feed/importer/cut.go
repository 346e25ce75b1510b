package importer

import (
	"fmt"
	"strings"
)

// A file that was cut off in its last field differs from one that was saved without a final line end only
// by what that field looks like, and by where the file ends.

// endings counts the last fields of a table's rows, by their length.
type endings struct {
	byLength [64]int
	rows     int
}

// diskBlock is the unit in which a full disk, or a writer that dies, leaves a file.
const diskBlock = 4096

func (e *endings) note(text string) {
	if text != "" && !noValue[text] {
		e.byLength[min(len(text), len(e.byLength)-1)]++
		e.rows++
	}
}

// doubt returns why the last field of a file of some size, which has no line end, may be cut off.
func (e *endings) doubt(text string, size int64) string {
	const fewestRows, enoughRows, rare = 3, 20, 50
	length, longer := min(len(text), len(e.byLength)-1), 0
	for _, n := range e.byLength[length+1:] {
		longer += n
	}
	switch {
	case size%diskBlock == 0:
		return "the file ends at a whole disk block"
	case text == "":
	case strings.ContainsAny(text[len(text)-1:], ".,") && longer > 0:
		return fmt.Sprintf("%q lacks its decimals", text)
	case e.rows >= fewestRows && longer == e.rows:
		return fmt.Sprintf("%q is shorter than that field of any other row", text)
	case e.rows >= enoughRows && rare*e.byLength[length] < e.rows && rare*longer > e.rows:
		return fmt.Sprintf("that field is seldom of the length of %q, and often longer", text)
	}
	return ""
}
