package pool

import (
	"errors"
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/model"
)

func TestParse(t *testing.T) {
	p, err := Parse(`batch{pool="a,b",gpu="no"},size=40,command=sinfo -p a,b -o '%N %T'`)
	want := Pool{"batch", map[string]string{"pool": "a,b", "gpu": "no"}, 40, `sinfo -p a,b -o '%N %T'`}
	if err != nil || !reflect.DeepEqual(p, want) {
		t.Errorf("got %+v, %v", p, err)
	}
	for _, spec := range []string{
		``, `cloud,size=3`, `{pool="a"},size=3`, `cloud{pool="a"}`, `cloud{pool="a"},size=0`, `cloud{pool="a"},size=1e3`, `cloud{pool=~"a"},size=3`,
		`cloud{pool=""},size=3`, `cloud{site="a"},size=3`, `cloud{pool="a"},size=3,most=4`, `cloud{pool="a"},size=3,command= `, `cloud{a="a",a="b"},size=3`,
	} {
		if p, err := Parse(spec); err == nil {
			t.Errorf("%s passes for %+v", spec, p)
		}
	}
}

func TestParseMembers(t *testing.T) {
	asItIs := func(name string) string { return name }
	members, err := ParseMembers("a\r\n\nb mixed\nc idle~\nd IDLE+CLOUD+POWERED_DOWN\ne down*\nf off\nf allocated\ng idle%", asItIs)
	if names := slices.Sorted(maps.Keys(members)); err != nil || !slices.Equal(names, []string{"a", "b", "e", "f"}) {
		t.Errorf("got %v, %v", names, err)
	}
	for _, output := range []string{"node[1-4] idle", "a,b", "unable to contact the controller", `{"nodes":[]}`, "<html>"} {
		if members, err := ParseMembers(output, asItIs); err == nil {
			t.Errorf("%q passes for %v", output, members)
		}
	}
}

func TestLimitsOfManyMembersAreRoundedOutwards(t *testing.T) {
	one := []client.Rule{{Metric: "a", Min: new(0.0), TotalMax: new(0.7), MaxSeries: 2}, {Metric: "b", Min: new(0.0), TotalMax: new(8.0)}}
	many, anyNumber := timesMembers(one, 3), timesMembers(one, 0)
	if *many[0].TotalMax < 2.1 || many[0].MaxSeries != 6 || *many[1].TotalMax != 24 || many[1].MaxSeries != 0 {
		t.Errorf("three have %+v", many)
	}
	if anyNumber[0].TotalMax != nil || anyNumber[0].MaxSeries != 0 || *one[0].TotalMax != 0.7 {
		t.Errorf("any number has %+v", anyNumber)
	}
}

func TestOnlyConsecutiveRostersOfKnownMembersVouch(t *testing.T) {
	l := ledger{interval: 10_000, members: map[string]*member{}, changed: map[string]bool{}}
	add := func(second int64, names ...string) {
		r := Roster{From: second * 1000, To: second * 1000, Members: map[string]Listing{}}
		for _, name := range names {
			r.Members[name] = Listing{}
		}
		l.add(r, 1)
	}
	expect := func(seconds ...int64) {
		t.Helper()
		var want []model.Span
		for pair := range slices.Chunk(seconds, 2) {
			want = append(want, model.Span{From: pair[0] * 1000, To: pair[1] * 1000})
		}
		if got, _ := l.vouched(5000); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	add(1)
	add(11)
	add(21, "a")
	add(31)
	expect(5, 10)
	if l.members["a"].absence().IsSure {
		t.Error("one roster has made a member absent")
	}
	add(41)
	expect(5, 10, 35, 40)
	l.members["a"].Visits = nil
	add(61) // too late
	add(71)
	l.IsOpen = false
	add(76)
	add(86)
	expect(5, 40, 65, 70, 80, 85)
	if add(87, "a", "b"); l.Outgrown != 1 {
		t.Error("two members fit a size of one")
	}
}

func TestOpenAMemberThatLivesBetweenTwoRostersIsInNoTail(t *testing.T) {
	l := ledger{interval: 5000, members: map[string]*member{}, changed: map[string]bool{}}
	life := model.Span{From: 11_000, To: 14_000} // its one reading is lost
	for at := int64(5000); at <= 20_000; at += 5000 {
		l.add(Roster{From: at, To: at, Members: map[string]Listing{}}, 1)
	}
	vouched, _ := l.vouched(1000)
	var found error
	if slices.ContainsFunc(vouched, func(span model.Span) bool { return !span.Intersect(life).Empty() }) {
		found = errors.New("the pool vouches for the member's time")
	}
	knowntest.Open(t, "vouches for", found)
}
