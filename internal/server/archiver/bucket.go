package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const s3Scheme = "s3://"

// partBytes is how much of a base is sent at once. S3 allows 10,000 parts.
const partBytes = 64 << 20

// A bucket is a [Store] in S3, or in any service with its API and its conditional writes.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

// openBucket takes the endpoint and the keys from AWS's usual variables. It asks no other host for either.
func openBucket(place string, env func(string) string) (*bucket, error) {
	name, prefix, _ := strings.Cut(strings.TrimPrefix(place, s3Scheme), "/")
	if prefix != "" {
		prefix = strings.TrimSuffix(prefix, "/") + "/"
	}
	id, secret := env("AWS_ACCESS_KEY_ID"), env("AWS_SECRET_ACCESS_KEY")
	if id == "" || secret == "" {
		return nil, fmt.Errorf("%s needs $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY", place)
	}
	text := cmp.Or(env("AWS_ENDPOINT_URL_S3"), env("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(text)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("$AWS_ENDPOINT_URL is %q; give https://HOST or http://HOST:PORT", text)
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(id, secret, env("AWS_SESSION_TOKEN")), Secure: endpoint.Scheme == "https", Region: env("AWS_REGION"),
	})
	return &bucket{client, name, prefix}, err
}

func (b *bucket) Create(ctx context.Context, name string, content io.Reader, size int64) error {
	options := minio.PutObjectOptions{PartSize: partBytes}
	if size >= 0 {
		options = minio.PutObjectOptions{DisableMultipart: true}
		options.SetMatchETagExcept("*")
	}
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, content, size, options)
	return fileError(err)
}

func (b *bucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	content, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	return content, fileError(err)
}

func (b *bucket) Has(ctx context.Context, name string) (bool, error) {
	_, err := b.client.StatObject(ctx, b.name, b.prefix+name, minio.StatObjectOptions{})
	return present(fileError(err))
}

func (b *bucket) List(ctx context.Context) (names []string, _ error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix}) {
		if object.Err != nil {
			return nil, object.Err
		}
		names = append(names, strings.TrimPrefix(object.Key, b.prefix))
	}
	return names, ctx.Err() // which ends a listing silently
}

func (b *bucket) Remove(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})
}

func fileError(err error) error {
	switch response, _ := errors.AsType[minio.ErrorResponse](err); {
	case response.StatusCode == http.StatusPreconditionFailed:
		return fs.ErrExist
	case response.Code == minio.NoSuchKey:
		return fs.ErrNotExist
	}
	return err
}
