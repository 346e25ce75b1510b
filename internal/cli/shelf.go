package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/feed/backup"
	"github.com/lacuna-archive/lacuna/internal/feed/backup/objects"
)

// s3Flags say where a bucket of nightly backups is. Its keys come from the environment alone, where other users cannot see them.
type s3Flags struct {
	Endpoint string `name:"s3-endpoint" env:"AWS_ENDPOINT_URL_S3,AWS_ENDPOINT_URL" placeholder:"URL" group:"S3" help:"The server of an s3:// address. The keys are $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY, with $AWS_SESSION_TOKEN if they need one."`
	Region   string `name:"s3-region" env:"AWS_REGION,AWS_DEFAULT_REGION" placeholder:"REGION" group:"S3" help:"The bucket's region. Without this, the server is asked."`
}

// isShelf tells a place for nightly backups from a single file.
func isShelf(place string) bool {
	info, err := os.Stat(place)
	return strings.HasPrefix(place, objects.S3Scheme) || strings.HasSuffix(place, "/") || place != "-" && err == nil && info.IsDir()
}

func (f s3Flags) openShelf(place string) (backup.Shelf, error) {
	if !strings.HasPrefix(place, objects.S3Scheme) {
		if strings.Contains(place, "://") {
			return backup.Shelf{}, usageError(fmt.Errorf("%s is neither a folder nor s3://BUCKET/PREFIX", place))
		}
		return backup.Shelf{Store: objects.Folder(place)}, nil
	}
	cfg := objects.S3Config{
		Endpoint: f.Endpoint, Region: f.Region,
		AccessKey: os.Getenv("AWS_ACCESS_KEY_ID"), SecretKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
	}
	switch {
	case cfg.Endpoint == "":
		return backup.Shelf{}, usageError(errors.New("name the S3 server with --s3-endpoint or AWS_ENDPOINT_URL, such as https://s3.eu-west-1.amazonaws.com"))
	case cfg.AccessKey == "" || cfg.SecretKey == "":
		return backup.Shelf{}, usageError(errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to the bucket's keys"))
	}
	store, err := objects.S3(place, cfg)
	if err != nil {
		return backup.Shelf{}, usageError(err)
	}
	return backup.Shelf{Store: store}, nil
}

func describeNight(n backup.Night) string {
	text := plural(n.Readings, "reading") + " of " + plural(n.Sources, "source")
	if n.Tokens > 0 {
		text += ", and " + plural(n.Tokens, "token")
	}
	return text
}
