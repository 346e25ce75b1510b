package query

import (
	"fmt"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Any seventeen days have eight whose counts are added up once.
func TestReportsOnWeeksFollowAChangeToAnyDay(t *testing.T) {
	const days, perDay = 18, 48
	w := newTwoWays(t, 1)
	w.serveAlone()
	for i := range 4 {
		name := fmt.Sprint("m", i)
		w.declare(held(name, "ayr", 30*minute, 1, 0, 9))
		for day := range int64(days) {
			w.save(w.run(name, day*perDay+1, day*perDay+20, 3), w.run(name, day*perDay+24+int64(i), (day+1)*perDay, 4))
		}
	}
	question := levelHours(days*24, "avg")
	w.compare(question)
	for day := range int64(days) {
		w.save(w.run("m1", day*perDay+22, day*perDay+22, 5))
		w.compare(question)
	}
	w.declare(wire.Machine{Name: "m2", End: new(start + 9*model.Day + model.Hour)})
	w.compare(question)
	if derived, _ := w.stats(); derived < days {
		t.Errorf("only %d days were derived", derived)
	}
}
