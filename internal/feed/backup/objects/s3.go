package objects

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// S3Scheme begins the address of a bucket.
const S3Scheme = "s3://"

// S3Config says how to reach a server. Nothing has a default, and no other host is ever asked for any of it.
type S3Config struct {
	Endpoint                           string
	AccessKey, SecretKey, SessionToken string
	// Region is asked of the server if it is empty.
	Region string
}

type bucket struct {
	// Every command begins with a listing, which soon gives up on a wrong address. Other calls outlast a server's restart.
	client, lister minio.Core
	name, prefix   string
}

// S3 returns the [Store] at s3://BUCKET/PREFIX. The bucket must exist.
func S3(address string, cfg S3Config) (Store, error) {
	name, prefix, _ := strings.Cut(strings.TrimPrefix(address, S3Scheme), "/")
	if name == "" {
		return nil, fmt.Errorf("%s names no bucket: write s3://BUCKET/PREFIX", address)
	}
	endpoint, err := url.Parse(cfg.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("%q is not the address of an S3 server: write https://HOST or https://HOST:PORT", cfg.Endpoint)
	}
	options := minio.Options{
		Creds:  credentials.NewStaticV4(cfg.AccessKey, cfg.SecretKey, cfg.SessionToken),
		Secure: endpoint.Scheme == "https", Region: cfg.Region,
	}
	b := &bucket{name: name, prefix: strings.TrimLeft(path.Join("/", prefix)+"/", "/")}
	if b.lister.Client, err = minio.New(endpoint.Host, &options); err != nil {
		return nil, err
	}
	options.MaxRetries = patientAttempts
	b.client.Client, err = minio.New(endpoint.Host, &options)
	return b, err
}

// patientAttempts take about two minutes.
const patientAttempts = 240

func (b *bucket) explain(name string, err error) error {
	if err == nil {
		return nil
	} else if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return fmt.Errorf("%s%s/%s%s: %w", S3Scheme, b.name, b.prefix, name, err)
}

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	_, err := b.client.Client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return b.explain(name, err)
}

// bodyAttempts bounds the downloads of one object. The library repeats a request, but not one whose reply breaks off.
const bodyAttempts = 3

func (b *bucket) Get(ctx context.Context, name string) ([]byte, error) {
	for attempt := 1; ; attempt++ {
		body, _, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
		if err != nil {
			return nil, b.explain(name, err)
		}
		data, err := io.ReadAll(body)
		err = errors.Join(err, body.Close())
		if err == nil || attempt == bodyAttempts {
			return data, b.explain(name, err)
		}
	}
}

func (b *bucket) List(ctx context.Context, folder string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for object := range b.lister.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + folder + "/", Recursive: true}) {
		if object.Err != nil {
			return nil, b.explain(folder, object.Err)
		}
		sizes[strings.TrimPrefix(object.Key, b.prefix)] = object.Size
	}
	return sizes, ctx.Err() // the library ends a cancelled listing as if it were whole
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	return b.explain(name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}
