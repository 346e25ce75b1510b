package judge

import (
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

// A level begins at the horizon, and the hold of the machine at ayr reaches back past it.
func TestOnlyItsOwnUnavailableGroupSparesALevelItsRefusal(t *testing.T) {
	for _, c := range []struct {
		unavailable      string
		answered, blamed bool
	}{{"ayr", true, false}, {"ayr", false, false}, {"troon", true, true}, {"troon", false, true}} {
		l, _ := sound(t)
		expire(l)
		l[lineListing-1].Declaration.Machines[0].Streams["jobs"] = client.Stream{Period: 30 * client.Second, Hold: client.Hour}
		e, horizon := l[lineQuery], l[lineLayout].Cluster.Horizon
		*e.Query = client.Query{Metric: "jobs", Match: e.Query.Match, From: horizon, To: horizon + 60_000, Then: "avg", By: []string{"site"}, Partial: true}
		e.Answer.Unavailable = []client.Group{{Labels: map[string]string{"site": c.unavailable}}}
		if !c.answered {
			e.Answer.Series, e.Answer.Sources = nil, nil
		}
		blamed := slices.ContainsFunc(Judge(l[1:], nil, 0).Broken(Retention), func(v Violation) bool {
			return v.Event == e && strings.Contains(v.Detail, "is answered")
		})
		if blamed != c.blamed {
			t.Errorf("%+v: blamed is %v", c, blamed)
		}
	}
}
