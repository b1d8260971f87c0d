package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"syscall"
	"time"

	"github.com/spf13/cobra"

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
	var url, tokenFile string
	command.Flags().StringVar(&url, urlFlag, deriveURL(defaultListenAddress), "`URL` of the daemon; the default follows the listen setting")
	addAuthTokenFlag(command.Flags(), &tokenFile)
	addJSONFlag(command.Flags(), &s.isJSON)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		s.output = command.OutOrStdout()
		s.options.HTTPClient = &http.Client{Timeout: requestTimeout}
		s.options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		if s.options.AuthToken, err = settings.ReadToken(tokenFile); err != nil {
			return fmt.Errorf("--auth-token-file: %w", err)
		}
		if s.Client, err = client.New(url, s.options); err != nil {
			return fmt.Errorf("--url: %w", err)
		}
		return addRequestErrorHint(run(command, arguments), url)
	}
	return command
}

// addRequestErrorHint names the flag that resolves a refused connection or a 401. It returns other errors unchanged.
func addRequestErrorHint(err error, url string) error {
	if errors.Is(err, syscall.ECONNREFUSED) {
		return fmt.Errorf("connection refused at %s: start \"dutyd run\", or set --url", url)
	}
	if response, isResponse := errors.AsType[*client.Error](err); isResponse && response.Code == http.StatusUnauthorized {
		return fmt.Errorf("%w; set --auth-token-file to the daemon's token file", err)
	}
	return err
}
