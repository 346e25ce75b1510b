package backup

import (
	"bytes"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// resumeEarly has the stream jobs end at day 1, and resume there in a term that is planned for day 3. It returns a backup
// from before that, and one of day 2.
func resumeEarly(old story) (older, newer []byte) {
	m := hourly("n1", "ayr", new(day(0)), 64)
	m.Streams["other"] = m.Streams["jobs"]
	old.declare(m)
	old.write("n1", 0, 0, 1)
	older = old.backUpOn(1)
	old.declare(client.Machine{Name: "n1", Streams: map[string]client.Stream{"jobs": {End: new(day(1))}}})
	resumed := m.Streams["jobs"]
	resumed.Since = new(day(1))
	old.declare(client.Machine{Name: "n1", Term: 2, Since: new(day(3)), Streams: map[string]client.Stream{"jobs": resumed}})
	old.write("n1", 0, 1, 2)
	return older, old.backUpOn(2)
}

func TestAStreamThatResumedAheadOfAnOvertakenPlanIsRestored(t *testing.T) {
	t.Parallel()
	fresh := newStory(t)
	_, file := resumeEarly(newStory(t))

	again := hourly("n1", "ayr", new(day(2)), 64)
	again.Labels = map[string]string{"rack": "b"}
	fresh.declare(again)
	fresh.write("n1", 2, 2, 3)
	for range 2 {
		restored, err := Options{Merge: true, OneMachine: []string{"n1"}}.Restore(t.Context(), fresh.Client, bytes.NewReader(file), quietly)
		if err != nil || restored.Saved != 48 {
			t.Errorf("restored %+v: %v", restored, err)
		}
	}
	vouch(t, fresh.Client)
	fresh.expect("", 0, once)
	fresh.expect(`rack=""`, 1, once)
	fresh.expect(`rack="b"`, 2, once)
}

func TestAnEarlyStreamForWhichNoTermFitsIsRestoredAsAHistory(t *testing.T) {
	t.Parallel()
	older, newer := resumeEarly(newStory(t))
	fresh := newStory(t).restore(older)
	moved := day(2) + 12*model.Hour
	fresh.declare(client.Machine{Name: "n1", Term: 2, Since: &moved, Site: "troon"})
	for _, from := range []int64{day(2), day(3)} {
		other := eights("n1", from, 12)
		other.Metric, other.Epoch = "other", from
		write(t, fresh.Client, client.Write{Runs: []client.Run{other}})
	}
	for range 2 {
		restored, err := Options{OneMachine: []string{"n1"}}.Restore(t.Context(), fresh.Client, bytes.NewReader(newer), quietly)
		if err != nil || restored.Saved != 48 {
			t.Errorf("restored %+v: %v", restored, err)
		}
	}
	vouch(t, fresh.Client)
	for _, s := range []story{fresh, newStory(t).restore(backUp(t, fresh.Client))} {
		s.expect("", 0, once)
		s.expect("", 1, "8..10 of 23") // the last reading of day 0 may be held into the first hour
		s.expect(`site="ayr"`, 2, unknown)
		s.expect("", 4, unknown)
		s.expect(`machine="n1"`, 1, client.CodeExpired)
	}
}
