package backup

import (
	"context"
	"errors"
	"log/slog"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/time/rate"
)

// troubleAttempts take ten minutes or more, since nearly all wait for troublePause.
const troubleAttempts, troublePause = 125, 5 * time.Second

// abortPatience is how long a command that has been stopped may still take to close an upload.
const abortPatience = 15 * time.Second

// rideOutTrouble has each request outlast a spell of errors. Those that are final, such as a refusal, stay so.
func (s *storage) rideOutTrouble() {
	var client *s3.Client
	if !s.As(&client) {
		return
	}
	options := client.Options()
	options.RetryMaxAttempts, options.Retryer = 0, &perseverance{warning: rate.Sometimes{Interval: 30 * time.Second},
		Standard: retry.NewStandard(func(o *retry.StandardOptions) {
			o.MaxAttempts, o.MaxBackoff, o.RateLimiter = troubleAttempts, troublePause, ratelimit.None
		})}
	*client = *s3.New(options)
}

// perseverance soon gives up on a service that has never answered, whose address is likely to be wrong.
type perseverance struct {
	*retry.Standard
	answered atomic.Bool
	warning  rate.Sometimes
}

func (p *perseverance) GetAttemptToken(context.Context) (func(error) error, error) {
	return func(err error) error {
		if response, _ := errors.AsType[*awshttp.ResponseError](err); err == nil || response != nil && response.HTTPStatusCode() != 0 {
			p.answered.Store(true)
		}
		return nil
	}, nil
}

func (p *perseverance) RetryDelay(attempt int, err error) (time.Duration, error) {
	if attempt >= retry.DefaultMaxAttempts {
		if !p.answered.Load() {
			return 0, err
		}
		p.warning.Do(func() { slog.Warn("the storage keeps failing; each request is tried for ten minutes", "error", err) })
	}
	return p.Standard.RetryDelay(attempt, err)
}

// uploader aborts an upload even when its context has ended. S3 would keep the parts, and charge for them.
func (s *storage) uploader() *transfermanager.Client {
	var client *s3.Client
	s.As(&client)
	return transfermanager.New(learnsUploadIDs{client}, func(o *transfermanager.Options) {
		o.FailTimeout, o.RequestChecksumCalculation = abortPatience, client.Options().RequestChecksumCalculation
	})
}

// learnsUploadIDs waits for the ID of an upload that it has asked for, without which that could not be aborted.
type learnsUploadIDs struct{ *s3.Client }

func (c learnsUploadIDs) CreateMultipartUpload(ctx context.Context, in *s3.CreateMultipartUploadInput, options ...func(*s3.Options)) (*s3.CreateMultipartUploadOutput, error) {
	longer, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(abortPatience, cancel) })()
	return c.Client.CreateMultipartUpload(longer, in, options...)
}

// abortUploads closes those that a killed backup has left open, if the credentials allow that.
func (s *storage) abortUploads(ctx context.Context) {
	var client *s3.Client
	u, err := url.Parse(s.location)
	if err != nil || !s.As(&client) {
		return
	}
	for _, files := range []string{"chain-", "changes/"} {
		prefix := strings.TrimPrefix(strings.Trim(u.Path, "/")+"/"+files, "/")
		open, err := client.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: &u.Host, Prefix: &prefix})
		for i := 0; err == nil && i < len(open.Uploads); i++ {
			_, err = client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &u.Host, Key: open.Uploads[i].Key, UploadId: open.Uploads[i].UploadId})
		}
		if err != nil {
			slog.Warn("cannot close the uploads that an earlier attempt may have left open", "error", err)
			return
		}
	}
}
