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
	"slices"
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
// A nil transport stands for the network.
func openBucket(place string, env func(string) string, transport http.RoundTripper) (*bucket, error) {
	name, prefix, _ := strings.Cut(strings.TrimPrefix(place, s3Scheme), "/")
	if prefix != "" {
		prefix = strings.TrimSuffix(prefix, "/")
		if !fs.ValidPath(prefix) || prefix == "." { // some stores clean the names of uploads, and not those of listings
			return nil, fmt.Errorf("%s has an empty part, or one that is . or ..; leave that out", place)
		}
		prefix += "/"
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
	if transport == nil {
		transport, err = minio.DefaultTransport(endpoint.Scheme == "https")
		if err != nil {
			return nil, err
		}
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Transport: watchedTransport{transport},
		Creds:     credentials.NewStaticV4(id, secret, env("AWS_SESSION_TOKEN")), Secure: endpoint.Scheme == "https", Region: env("AWS_REGION"),
	})
	return &bucket{client, name, prefix}, err
}

func (b *bucket) Create(ctx context.Context, name string, content io.Reader, size int64) error {
	options := minio.PutObjectOptions{PartSize: partBytes}
	if size >= 0 {
		options = minio.PutObjectOptions{DisableMultipart: true}
		options.SetMatchETagExcept("*")
	}
	options.SendContentMd5 = true // a bucket with Object Lock takes nothing without a checksum
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, content, size, options)
	return fileError(err)
}

func (b *bucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	d := &download{ctx: ctx, bucket: b, name: name}
	if err := d.open(); err != nil {
		return nil, err
	}
	return d, nil
}

// A download goes on with a new request where its connection has failed.
type download struct {
	ctx    context.Context
	bucket *bucket
	name   string
	body   io.ReadCloser // nil after a failure
	offset int64
}

// downloadTries is how many requests in a row may bring no byte.
const downloadTries = 5

func (d *download) open() error {
	var options minio.GetObjectOptions
	if d.offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", d.offset))
	}
	body, _, header, err := minio.Core{Client: d.bucket.client}.GetObject(d.ctx, d.bucket.name, d.bucket.prefix+d.name, options)
	if err != nil {
		return fileError(err)
	}
	if header.Get("Content-Range") == "" { // a server may ignore the range
		if _, err := io.CopyN(io.Discard, body, d.offset); err != nil {
			body.Close()
			return err
		}
	}
	d.body = body
	return nil
}

// Read never fails with an error that looks like the end of the file, which its caller would take for damage.
func (d *download) Read(p []byte) (n int, err error) {
	for range downloadTries {
		if d.body == nil {
			err = d.open()
		}
		if d.body != nil {
			n, err = d.body.Read(p)
			d.offset += int64(n)
			if err == nil || err == io.EOF {
				return n, err
			}
			d.Close()
		}
		if n > 0 {
			return n, nil
		}
		if errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
	}
	return 0, fmt.Errorf("its download has failed at byte %d, which says nothing of the file; try again: %v", d.offset, err)
}

func (d *download) Close() error {
	body := d.body
	if body == nil {
		return nil
	}
	d.body = nil
	return body.Close()
}

func (b *bucket) Has(ctx context.Context, name string) (bool, error) {
	_, err := b.client.StatObject(ctx, b.name, b.prefix+name, minio.StatObjectOptions{})
	return present(fileError(err))
}

func (b *bucket) List(ctx context.Context) (names []string, _ error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix}) {
		if object.Err != nil {
			return nil, fileError(object.Err)
		}
		names = append(names, strings.TrimPrefix(object.Key, b.prefix))
	}
	return names, ctx.Err() // which ends a listing silently
}

func (b *bucket) Remove(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})
}

// refusingStatuses are those of a wrong key, right, bucket or region, and of a store that lacks what an archive needs.
var refusingStatuses = []int{
	http.StatusMovedPermanently, http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden,
	http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusNotImplemented,
}

func fileError(err error) error {
	switch response, _ := errors.AsType[minio.ErrorResponse](err); {
	case response.StatusCode == http.StatusPreconditionFailed:
		return fs.ErrExist
	case response.Code == minio.NoSuchKey:
		return fs.ErrNotExist
	case slices.Contains(refusingStatuses, response.StatusCode) && response.Code != "RequestTimeout" && !strings.Contains(response.Code, "Quota"):
		return refusal{err}
	}
	return err
}
