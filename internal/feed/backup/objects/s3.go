package objects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

// S3Scheme begins the address of a bucket.
const S3Scheme = "s3://"

// S3Config says how to reach a server. Nothing has a default, and no other host is ever asked for any of it.
type S3Config struct {
	Endpoint                           string
	AccessKey, SecretKey, SessionToken string
	// Region is asked of the server if it is empty.
	Region string
	// Dial replaces the network, if it is set.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

type bucket struct {
	client       minio.Core
	answered     atomic.Bool
	name, prefix string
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
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	if cfg.Dial != nil {
		transport.DialContext, transport.Proxy = cfg.Dial, nil
	}
	transport.DialContext = impatiently(transport.DialContext)
	options := minio.Options{
		Transport: transport, MaxRetries: 2, // so that one fault does not begin a long listing again
		Creds:  credentials.NewStaticV4(cfg.AccessKey, cfg.SecretKey, cfg.SessionToken),
		Secure: endpoint.Scheme == "https", Region: cfg.Region,
	}
	b := &bucket{name: name, prefix: strings.TrimLeft(path.Join("/", prefix)+"/", "/")}
	b.client.Client, err = minio.New(endpoint.Host, &options)
	return b, err
}

// A wrong address is soon given up. Once the server has answered, calls outlast its restart.
const firstPatience, patience = 5 * time.Second, 2 * time.Minute

// persist repeats a call about an object while its error may pass. The library would not repeat one whose reply breaks off.
func (b *bucket) persist(ctx context.Context, name string, call func() error) error {
	began := time.Now()
	for attempt := 1; ; attempt++ {
		err, limit := call(), firstPatience
		if err == nil {
			b.answered.Store(true)
			return nil
		} else if b.answered.Load() {
			limit = patience
		}
		if !mayPass(err) || attempt > 1 && time.Since(began) > limit || sleep.For(ctx, time.Duration(min(attempt, 10))*100*time.Millisecond) != nil {
			return fmt.Errorf("%s%s/%s%s: %w", S3Scheme, b.name, b.prefix, name, err)
		}
	}
}

// final is an error that ends a call's attempts.
type final struct{ error }

func (f final) Unwrap() error { return f.error }

// mayPass tells a refusal from a fault. A gateway without a route says 404.
func mayPass(err error) bool {
	reply := minio.ToErrorResponse(err)
	switch reply.StatusCode {
	case 0:
		return !errors.As(err, new(final))
	case http.StatusNotFound, http.StatusRequestTimeout, http.StatusTooManyRequests:
		return true
	}
	return reply.StatusCode >= 499 || reply.Code == "RequestTimeout"
}

func (b *bucket) Put(ctx context.Context, name string, data []byte) error {
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	return b.persist(ctx, name, func() error {
		_, err := b.client.Client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
		return err
	})
}

// listedAttempts bounds the requests for an object that is listed, but is not found or breaks off.
const listedAttempts = 8

// Get believes that an object is missing only if a listing says so too. It blames the object only if the server lists it.
func (b *bucket) Get(ctx context.Context, name string) (data []byte, _ error) {
	misses, listed := 0, false
	err := b.persist(ctx, name, func() error {
		body, _, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
		if err == nil {
			data, err = io.ReadAll(body)
			if err = errors.Join(err, body.Close()); err == nil {
				return nil
			}
		}
		sizes, failure := b.list(ctx, name)
		_, listed = sizes[name]
		notFound := minio.ToErrorResponse(err).StatusCode == http.StatusNotFound
		if listed && (notFound || body != nil) {
			misses++
		}
		switch {
		case notFound && !listed:
			return cmp.Or(failure, error(final{fs.ErrNotExist}))
		case misses == listedAttempts:
			return final{err}
		}
		return err
	})
	if err != nil && listed && ctx.Err() == nil {
		return nil, &fs.PathError{Op: "read", Path: name, Err: errors.Unwrap(err)}
	}
	return data, err
}

func (b *bucket) List(ctx context.Context, folder string) (sizes map[string]int64, _ error) {
	err := b.persist(ctx, folder, func() (err error) {
		sizes, err = b.list(ctx, folder+"/")
		return err
	})
	return sizes, err
}

func (b *bucket) list(ctx context.Context, prefix string) (map[string]int64, error) {
	sizes := map[string]int64{}
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true}) {
		if object.Err != nil {
			return nil, object.Err
		}
		sizes[strings.TrimPrefix(object.Key, b.prefix)] = object.Size
	}
	return sizes, ctx.Err() // the library ends a cancelled listing as if it were whole
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	return b.persist(ctx, name, func() error { return b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}) })
}
