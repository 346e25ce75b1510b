package backup

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

func (s story) id() string {
	s.Helper()
	cluster, err := s.CurrentCluster(s.Context())
	check(s, err)
	return cluster.Lineage.ID
}

func (s story) waits(archive string, sites ...string) bool {
	s.Helper()
	waits, err := s.Await(s.Context(), archive, sites...)
	check(s, err)
	return waits
}

// partly spells the partial answer about some day.
func (s story) partly(n int) string {
	s.Helper()
	a, err := s.Query(s.Context(), client.Query{Metric: "jobs", Over: "avg", From: day(n), To: day(n + 1), Partial: true})
	check(s, err)
	return fmt.Sprint(a.Series[0].Observed[0], " ", a.Complete, " ", a.Unavailable)
}

func TestAWaitLastsUntilTheRestoreOfItsArchive(t *testing.T) {
	t.Parallel()
	old, other, fresh := newStory(t), newStory(t), newStory(t)
	old.run("n1", 0, 1)
	other.run("m1", 0, 1)
	if !fresh.waits(old.id(), "ayr") || old.waits(old.id(), "ayr") {
		t.Error("a producer must wait in every archive but its own")
	}
	if cluster, err := fresh.CurrentCluster(t.Context()); err != nil || cluster.Lineage.FirstDeclared != 0 {
		t.Errorf("the archive is no longer new: %+v, %v", cluster, err)
	}
	check(t, fresh.restoreUnmerged(backUp(t, other.Client)))
	vouch(t, fresh.Client)
	if fresh.expect("", 0, client.CodeExpired); !fresh.waits(old.id(), "ayr") {
		t.Error("the restore of another archive has ended the wait")
	}
	if fresh.restore(backUp(t, old.Client)).expect("", 0, "16..16 of 48"); fresh.waits(old.id(), "ayr") {
		t.Error("the wait goes on after the restore")
	}
}

func TestAWaitConcernsItsSiteUntilNoRestoreWillCome(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.run("n1", 0, 1)
	s.waits("lost", "troon")
	for match, want := range map[string]string{
		"": client.CodeExpired, `site="troon"`: client.CodeExpired, `rack=""`: client.CodeExpired,
		`site="ayr"`: once, `site!~"t.*"`: once, `machine="n1"`: once,
	} {
		s.expect(match, 0, want)
	}
	const command = "lacuna machines vouch --no-restore-of lost --yes"
	_, refusal := s.Query(t.Context(), client.Query{Metric: "jobs", From: day(0), To: day(1)})
	cluster, err := s.CurrentCluster(t.Context())
	if check(t, err); !strings.Contains(fmt.Sprint(refusal), command) || !strings.Contains(fmt.Sprint(cluster.Warnings), command) {
		t.Errorf("the mend is not named in %v, or in %q", refusal, cluster.Warnings)
	}
	if got := s.partly(0); got != "8 false [{map[site:troon]}]" {
		t.Errorf("the partial answer is %s", got)
	}
	none := client.Declaration{Backdate: true, Machines: []client.Machine{}, NoRestoreOf: []string{"lost"}}
	_, err = s.Declare(t.Context(), none)
	if check(t, err); s.waits("lost", "troon", "bude") {
		t.Error("the wait goes on")
	}
	s.expect("", 0, client.CodeExpired) // the producers have yet to declare their machines
	s.expect("", 32, client.CodeExpired)
	vouch(t, s.Client)
	_, err = s.Declare(t.Context(), none)
	check(t, err)
	s.expect("", 0, once)
}

func TestThePresentIsInDoubtUntilItIsVouchedFor(t *testing.T) {
	t.Parallel()
	old, fresh := newStory(t), newStory(t)
	old.run("n1", 0, 1)
	_, err := Options{}.Restore(t.Context(), fresh.Client, bytes.NewReader(backUp(t, old.Client)), quietly)
	check(t, err)
	fresh.expect("", 32, client.CodeExpired)
	if got := fresh.partly(0); got != "8 false [{map[]}]" {
		t.Errorf("the partial answer is %s", got)
	}
	present := []client.Span{{From: time.Now().UnixMilli(), To: client.MaxTime}}
	_, err = fresh.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{}, Confirmed: present})
	check(t, err)
	fresh.expect("", 32, unknown)
	fresh.expect("", 0, client.CodeExpired)
	if vouch(t, fresh.Client); fresh.partly(0) != "8 true []" {
		t.Errorf("after the vouch, the answer is %s", fresh.partly(0))
	}
}
