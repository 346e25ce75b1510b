// Package bench measures an archive that holds a simulated federation, and
// checks its answers against the simulator's truth.
package bench

import "time"

// Class is a kind of request that has a goal of its own.
type Class string

// The classes of question, and of live write.
const (
	Light      Class = "light"
	SiteWeek   Class = "site-week"
	WeekHourly Class = "week-hourly"
	WeekOffset Class = "week-offset"
	Labels     Class = "labels"
	Everything Class = "everything"

	// The classes of the standing mix.
	Rule         Class = "rule"
	Panel        Class = "panel"
	AllSitesWeek Class = "all-sites-week"

	// Scheduler is a question that waits for readings, and so has no goal.
	Scheduler Class = "scheduler"

	Saved        Class = "saved"
	Visible      Class = "visible"
	VisibleSmall Class = "visible-small"

	NewConnection  Class = "new-connection"
	AgentStart     Class = "agent-start"
	AgentLive      Class = "agent-live"
	AgentHeldUp    Class = "agent-held-up"
	AgentBacklog   Class = "agent-backlog"
	AgentLiveAfter Class = "agent-live-after"
)

// Mix is the kind of question that a run asks, in every class.
type Mix string

// The mixes.
const (
	// OverMix reduces each source first: half is over=avg across=sum, and half any other pair.
	OverMix Mix = "over"
	// LevelMix asks for totals: four fifths are then=avg, and the rest max, min or p95.
	LevelMix Mix = "levels"
	// StandingMix has rules and dashboards, which repeat with a sliding range.
	StandingMix Mix = "standing"
)

type classInfo struct {
	class Class
	share int // of a hundred questions
	goal  time.Duration
	about string
}

// levelGoals are the goals that differ in the LevelMix.
var levelGoals = map[Class]time.Duration{
	WeekHourly: 75 * time.Millisecond, WeekOffset: 75 * time.Millisecond,
}

// goalIn returns the class's goal in a mix, in milliseconds.
func (c classInfo) goalIn(mix Mix) float64 {
	if goal, differs := levelGoals[c.class]; differs && mix == LevelMix {
		return millis(goal)
	}
	return millis(c.goal)
}

var classes = []classInfo{
	{Light, 70, 20 * time.Millisecond, "one site or machine, up to 24 hours"},
	{SiteWeek, 10, 30 * time.Millisecond, "one site, a week, or its holes"},
	{WeekHourly, 5, 100 * time.Millisecond, "every site, hourly, a week, on the hour"},
	{WeekOffset, 5, 150 * time.Millisecond, "every site, hourly, a week, until now"},
	{Labels, 8, 150 * time.Millisecond, "any labels, range and step"},
	{Everything, 2, 300 * time.Millisecond, "every source, all history"},
	{Rule, 0, 20 * time.Millisecond, "a rule"},
	{Panel, 0, 50 * time.Millisecond, "a panel of a site or a machine"},
	{AllSitesWeek, 0, 300 * time.Millisecond, "a panel of all sites' week"},
	{Saved, 0, 50 * time.Millisecond, "live write, sent to saved"},
	{Visible, 0, 50 * time.Millisecond, "live write, sent to saved and visible"},
	{VisibleSmall, 0, 50 * time.Millisecond, "the same, smallest tenth of sites"},
	{NewConnection, 0, time.Second, "a light question on a new connection"},
	{AgentStart, 0, 20 * time.Second, "all agents start at once, until each is declared"},
	{AgentLive, 0, 100 * time.Millisecond, "an agent's live write, due to saved"},
	{AgentHeldUp, 0, 20 * time.Second, "the one that a cut held up, from the link's return"},
	{AgentBacklog, 0, 20 * time.Second, "an agent's backlog, from the link's return"},
	{AgentLiveAfter, 0, 100 * time.Millisecond, "an agent's live write after that return"},
}

// Goals that belong to no class.
const (
	stallGoal       = 250 * time.Millisecond
	worstWindowGoal = 3 // times each class's goal
	unpacedGoal     = 5 * time.Second
	readyGoal       = 3 * time.Second
)

// questionClasses are those that a mix is made of.
var questionClasses = []Class{Light, SiteWeek, WeekHourly, WeekOffset, Labels, Everything}
