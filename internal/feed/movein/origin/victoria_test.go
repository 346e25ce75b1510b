package origin

import (
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

func TestALabelThatIsNotUTF8KeepsItsBytes(t *testing.T) {
	series, ok := parseLine(`{"metric":{"job":"a\"ü","user":"j`+"\xfc"+`rgen"},"values":[1],"timestamps":[5]}`, model.Always)
	if !ok || series.Label("user") != "j\xfcrgen" || series.Label("job") != `a"ü` {
		t.Errorf("got %+v", series)
	}
}
