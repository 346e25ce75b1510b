package peers

import (
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

func TestTheJudgeFindsWrongAnswers(t *testing.T) {
	truth := figures{}
	truth.of(labels.FromStrings("site", "a", "cpu", "0"))[1000] = 5
	series := func(pairs, value string) string { return `{"metric":{` + pairs + `},"values":[[1,"` + value + `"]]}` }
	bounds := func(pairs, lower, upper string) string {
		return series(pairs+`,"__lacuna__":"lower"`, lower) + "," + series(pairs+`,"__lacuna__":"upper"`, upper)
	}
	const own, unseen = `"site":"a","cpu":"0"`, `"site":"a","__unseen__":"true"`
	for result, right := range map[string]bool{
		series(own, "5"):      true,
		series(own, "5.001"):  false,
		series(own, "NaN"):    false,
		"":                    false,
		bounds(own, "4", "6"): true,
		bounds(own, "6", "7"): false,
		series(own, "5") + "," + series(`"site":"b"`, "5"):         false,
		bounds(unseen, "0", "+Inf"):                                true,
		bounds(strings.Replace(unseen, `"a"`, `"b"`, 1), "0", "9"): false,
		bounds(own, "6", "7") + "," + bounds(unseen, "0", "9"):     false,
	} {
		_, err := truth.judge([]byte(`{"data":{"result":[`+result+`]}}`), leewayOf("x"))
		if (err == nil) != right {
			t.Errorf("[%s] is right: %t, but the judge says: %v", result, right, err)
		}
	}
}
