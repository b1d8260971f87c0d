package main

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/internal/settings"
)

const requestTimeout = 30 * time.Second

// clientSession is what a client command needs to send requests and print their results.
type clientSession struct {
	*client.Client
	options client.Options
	output  io.Writer
	isJSON  bool
}

// bindCommand adds the client flags to command, and makes it call run once the session is set up.
func (s *clientSession) bindCommand(command *cobra.Command, run func(*cobra.Command, []string) error) *cobra.Command {
	var url, tokenFile, caFile string
	command.Flags().StringVar(&url, urlFlag, deriveURL(defaultListenAddress, false),
		"`URL` of the daemon; the default follows the listen setting")
	addAuthTokenFlag(command.Flags(), &tokenFile)
	addCAFlag(command.Flags(), &caFile)
	addJSONFlag(command.Flags(), &s.isJSON)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		s.output = command.OutOrStdout()
		s.options.HTTPClient, err = newHTTPClient(caFile)
		if err != nil {
			return err
		}
		s.options.HTTPClient.Timeout = requestTimeout
		s.options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		s.options.AuthToken, err = settings.ReadToken(tokenFile)
		if err != nil {
			return fmt.Errorf("--auth-token-file: %w", err)
		}
		s.Client, err = client.New(url, s.options)
		if err != nil {
			return fmt.Errorf("--url: %w", err)
		}
		return addRequestErrorHint(run(command, arguments), url)
	}
	return command
}

func addCAFlag(flags *pflag.FlagSet, path *string) {
	flags.StringVar(path, "tls-ca-file", "",
		"PEM `FILE` of the CA certificates to trust for https URLs of dutyd; if unset, the system's")
}

// newHTTPClient returns a client without a timeout, for the value of addCAFlag.
func newHTTPClient(caFile string) (*http.Client, error) {
	rootCAs, err := settings.ReadRootCAs(caFile)
	if err != nil {
		return nil, fmt.Errorf("--tls-ca-file: %w", err)
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig = &tls.Config{RootCAs: rootCAs}
	return &http.Client{Transport: transport}, nil
}

// addRequestErrorHint names the flag that resolves a refused connection, an unknown CA or a 401.
// It returns other errors unchanged.
func addRequestErrorHint(err error, url string) error {
	if errors.Is(err, syscall.ECONNREFUSED) {
		return fmt.Errorf("connection refused at %s: start \"dutyd run\", or set --url", url)
	}
	if _, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err); isUntrusted {
		return fmt.Errorf("%w; set --tls-ca-file to the CA that has signed the daemon's certificate", err)
	}
	if response, isResponse := errors.AsType[*client.Error](err); isResponse && response.Code == http.StatusUnauthorized {
		return fmt.Errorf("%w; set --auth-token-file to the daemon's token file", err)
	}
	return err
}
