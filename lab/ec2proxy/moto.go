package ec2proxy

import (
	"bufio"
	"context"
	"crypto/rand"
	"io"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/ec2"
	"github.com/aws/aws-sdk-go-v2/service/ec2/types"
	"github.com/aws/aws-sdk-go-v2/service/sqs"
)

const (
	// Template names the launch template that StartMoto makes.
	Template = "larkspur"
	region   = "us-east-1"
	dummy    = "testing" // the key and the secret
)

// Moto is a running moto_server.
type Moto struct {
	url string
	sqs *sqs.Client
	// Subnets has each zone's default subnet, as ZONE=ID.
	Subnets []string
}

// StartMoto runs moto on loopback until the test ends. It skips the test unless MOTO_ENV names the folder that moto is
// installed in, as it does in `.ci/run ec2`.
func StartMoto(t *testing.T) *Moto {
	folder := os.Getenv("MOTO_ENV")
	if folder == "" {
		t.Skip("needs moto: run `.ci/run ec2`")
	}
	cmd := exec.Command(filepath.Join(folder, "bin", "moto_server"), "-H", "127.0.0.1", "-p", "0")
	cmd.Env, cmd.SysProcAttr = environment("http://127.0.0.1:1"), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	log, err := cmd.StderrPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	m, address := new(Moto), regexp.MustCompile(`http://127\.0\.0\.1:\d+`)
	for lines := bufio.NewScanner(log); m.url == ""; m.url = address.FindString(lines.Text()) {
		if !lines.Scan() {
			t.Fatal("moto_server ended before it listened")
		}
	}
	go func() { _, _ = io.Copy(io.Discard, log) }()

	cfg := aws.Config{Region: region, BaseEndpoint: &m.url, Credentials: credentials.NewStaticCredentialsProvider(dummy, dummy, "")}
	m.sqs = sqs.NewFromConfig(cfg)
	_, err = ec2.NewFromConfig(cfg).CreateLaunchTemplate(t.Context(), &ec2.CreateLaunchTemplateInput{
		LaunchTemplateName: new(Template), LaunchTemplateData: &types.RequestLaunchTemplateData{ImageId: new("ami-12c6146b")},
	})
	check(t, err)
	subnets, err := ec2.NewFromConfig(cfg).DescribeSubnets(t.Context(), &ec2.DescribeSubnetsInput{})
	check(t, err)
	for _, s := range subnets.Subnets {
		m.Subnets = append(m.Subnets, *s.AvailabilityZone+"="+*s.SubnetId)
	}
	return m
}

// NewProxy serves a proxy, with a queue of its own, until the test ends.
func (m *Moto) NewProxy(t *testing.T, opts Options) *Proxy {
	queue, err := m.sqs.CreateQueue(t.Context(), &sqs.CreateQueueInput{QueueName: new(rand.Text())})
	check(t, err)
	p := newProxy(m.url, opts)
	server := httptest.NewServer(p)
	p.URL, p.Queue = server.URL, *queue.QueueUrl
	p.announce = func(event string) {
		if _, err := m.sqs.SendMessage(context.Background(), &sqs.SendMessageInput{QueueUrl: &p.Queue, MessageBody: &event}); err != nil {
			t.Error(err)
		}
	}
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return p
}

// ServeInstance serves the metadata of a lone instance, i-1, until the test ends, and returns its URL. It needs no moto.
func ServeInstance(t *testing.T, tags map[string]string) string {
	p := newProxy("", Options{})
	p.instances["i-1"] = &instance{tags: tags}
	server := httptest.NewServer(p)
	t.Cleanup(server.Close)
	p.URL = server.URL
	return p.metadataURL("i-1")
}

// Env is the environment in which the AWS SDK reaches the proxy, and nothing else.
func (p *Proxy) Env() []string { return environment(p.URL) }

// Setenv gives the test that environment.
func (p *Proxy) Setenv(t *testing.T) {
	t.Setenv("AWS_PROFILE", "")
	for _, pair := range p.Env() {
		key, value, _ := strings.Cut(pair, "=")
		t.Setenv(key, value)
	}
}

func environment(endpoint string) []string {
	return []string{
		"AWS_ENDPOINT_URL=" + endpoint, "AWS_ENDPOINT_URL_EC2=" + endpoint, "AWS_ENDPOINT_URL_SQS=" + endpoint,
		"AWS_IGNORE_CONFIGURED_ENDPOINT_URLS=false", "AWS_EC2_METADATA_DISABLED=true", "AWS_REGION=" + region,
		"AWS_ACCESS_KEY_ID=" + dummy, "AWS_SECRET_ACCESS_KEY=" + dummy, "AWS_SESSION_TOKEN=",
		"AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
