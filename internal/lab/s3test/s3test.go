// Package s3test starts an S3 server of a test's own, on loopback. It is SeaweedFS.
package s3test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tallyhoe/verdict/internal/lab/local"
)

// Bucket is the server's one bucket.
const Bucket = "archives"

const (
	id, secret, region = "test", "test-secret", "us-east-1"

	identities = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"], "credentials": [{"accessKey": "` + id + `", "secretKey": "` + secret + `"}]}]}`
)

// Start returns the variables by which a client reaches the server, and nothing else. It skips the test if weed is not installed.
func Start(t *testing.T) map[string]string {
	weed, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("this needs weed, of SeaweedFS")
	}
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	config := filepath.Join(dir, "s3.json")
	check(os.WriteFile(config, []byte(identities), 0o600))
	args := []string{
		"server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=64",
		"-volume.minFreeSpace=0", "-s3", "-s3.config=" + config, "-s3.port.iceberg=0",
		"-filer.localSocket=" + filepath.Join(dir, "f"), "-s3.localSocket=" + filepath.Join(dir, "s"),
	}
	var endpoint string
	for _, part := range []string{"master", "volume", "filer", "s3"} {
		addrs, claim, err := local.ClaimPorts()
		check(err)
		_, port, _ := net.SplitHostPort(addrs[0])
		_, grpc, _ := net.SplitHostPort(addrs[1])
		t.Cleanup(func() {
			os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%s.sock", part, grpc)) // which it has no flag for
			claim.Close()
		})
		args, endpoint = append(args, "-"+part+".port="+port, "-"+part+".port.grpc="+grpc), addrs[0]
	}
	cmd := exec.CommandContext(t.Context(), weed, args...)
	var log strings.Builder
	cmd.Dir, cmd.Env, cmd.Stderr = dir, []string{"HOME=" + dir, "AWS_EC2_METADATA_DISABLED=true"}, &log
	check(cmd.Start())
	t.Cleanup(func() {
		cmd.Wait()
		if t.Failed() {
			t.Log(log.String())
		}
	})

	client, err := minio.New(endpoint, &minio.Options{Creds: credentials.NewStaticV4(id, secret, ""), Region: region})
	check(err)
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		err := tryBucket(t.Context(), client)
		if err == nil {
			return map[string]string{
				"AWS_ENDPOINT_URL_S3": "http://" + endpoint, "AWS_REGION": region,
				"AWS_ACCESS_KEY_ID": id, "AWS_SECRET_ACCESS_KEY": secret, "AWS_SESSION_TOKEN": "",
			}
		}
		if time.Since(began) > 2*time.Minute {
			t.Fatal(err)
		}
	}
}

// tryBucket makes a conditional write, since those of a server that has just started can hang.
func tryBucket(ctx context.Context, client *minio.Client) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	_ = client.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{}) // an earlier try may have
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	_, err := client.PutObject(ctx, Bucket, fmt.Sprint("ready-", time.Now().UnixNano()), strings.NewReader("x"), 1, options)
	return err
}
