package witnesses

import "testing"

const three, otherThree, four set = 0b0111, 0b1110, 0b1111

func holds(t *testing.T, name string, r result) {
	t.Helper()
	t.Logf("%s: %v", name, r)
	if r.violation != "" {
		t.Errorf("%s does not hold", name)
	}
}

func fails(t *testing.T, name string, r result) {
	t.Helper()
	t.Logf("%s: %v", name, r)
	if r.violation == "" {
		t.Errorf("%s has no counterexample", name)
	}
}

var (
	ofThree   = panelModel{panels: []set{three}, markers: true, lateNotes: true, wipes: true, oldWitnesses: true}
	ofFour    = panelModel{panels: []set{four}, markers: true, wipes: true, oldWitnesses: true}
	lateFour  = panelModel{panels: []set{four}, lateNotes: true}
	replacing = panelModel{panels: []set{three, otherThree}, oldWitnesses: true}
	emptying  = panelModel{panels: []set{three, 0}, markers: true, wipes: true}
	reverting = panelModel{panels: []set{three}, markers: true, reverts: true}
)

func (m panelModel) with(v panelVariant) result {
	m.variant = v
	return explore(m, m.first())
}

func TestAProvedFolderHasAllThatWasActedOn(t *testing.T) {
	growing := panelModel{panels: []set{three, four}, markers: *large}
	for _, c := range []struct {
		name string
		panelModel
	}{
		{"three witnesses", ofThree}, {"four witnesses", ofFour}, {"four witnesses and late notes", lateFour},
		{"a witness is replaced", replacing}, {"a panel grows and shrinks", growing}, {"no panel, and back", emptying},
		{"the process is put back", reverting},
	} {
		holds(t, c.name, c.with(asDesigned))
	}
}

func TestEachRuleOfThePanelIsNeeded(t *testing.T) {
	for _, c := range []struct {
		name string
		panelModel
		broken panelVariant
	}{
		{"1, two witnesses", ofThree, actsOnOne},
		{"2, all but one", ofFour, hearsTooFew},
		{"2, every note", ofThree, checksOneNote},
		{"3, an empty witness does not count", ofThree, countsEmpty},
		{"3, a start fills no empty witness", ofThree, startFillsEmpty},
		{"4, evidence stays", ofThree, overwritesAnyNote},
		{"4, evidence stays, when a process is put back", reverting, overwritesAnyNote},
		{"4, giving up is durable", ofThree, forgetsGivingUp},
		{"5, a note names the one that it replaces", ofThree, takesLateNotes},
		{"6, announcing a life", ofFour, announcesToTwo},
		{"6, asking beside a marker", ofThree, markerAlone},
		{"7, telling the former panel", replacing, tellsOnlyNewPanel},
		{"7, telling the new panel", replacing, tellsOnlyFormer},
		{"7, asking the former panel", replacing, asksOnlyNewPanel},
		{"7, a first panel proves nothing at once", emptying, firstPanelAtOnce},
		{"8, refreshing an old witness", ofThree, oldIsNotRefreshed},
		{"8, erasing a former witness's note", replacing, formerKeepsNote},
		{"9, peers overrule a proof", emptying, peersDoNotOverrule},
		{"10, leaving a panel takes a new life", emptying, leavesInSameLife},
	} {
		fails(t, "without rule "+c.name, c.with(c.broken))
	}
}

func TestTheLimitsOfAPanel(t *testing.T) {
	fails(t, "an old folder beside an old witness", ofThree.with(twoOldDisks))
	fails(t, "a process is put back beside four witnesses", panelModel{panels: []set{four}, reverts: true}.with(asDesigned))
}
