package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/oauth2"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/display/term"
)

func init() { commands = append(commands, newLoginCommand, newLogoutCommand, newWhoamiCommand) }

// loginPatience is how long a gateway lets a sign-in take.
const loginPatience = 10 * time.Minute

func newLoginCommand() *cobra.Command {
	var flags clientFlags
	var noBrowser bool
	cmd := &cobra.Command{
		Use: "login", Short: "Sign in through the browser, for 12 hours", Args: cobra.NoArgs,
		Long: "Other commands then use the sign-in for the same --url, unless they are given a token.",
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeoutCause(cmd.Context(), loginPatience, errors.New("nobody signed in within 10 minutes"))
			defer cancel()
			gateway, err := gatewayWithProvider(ctx, flags)
			if err != nil {
				return err
			}
			token, err := signInAt(ctx, cmd, gateway, flags.caFile, !noBrowser)
			if err != nil {
				return err
			}
			c, err := flags.clientWith(token)
			if err != nil {
				return err
			}
			if err := saveSignIn(flags.urls, token); err != nil {
				return fmt.Errorf("saving the sign-in: %w", err)
			}
			if flags.tokenFile != "" || os.Getenv("SHARDLIGHT_TOKEN") != "" {
				fmt.Fprintln(cmd.ErrOrStderr(), "warning: a token is set, and commands will use it in place of the sign-in")
			}
			return printMe(cmd, c)
		},
	}
	flags.register(cmd)
	cmd.Flags().BoolVar(&noBrowser, "no-browser", false, "only print the address to open")
	return cmd
}

// gatewayWithProvider returns the first gateway that is up, and at which one can sign in.
func gatewayWithProvider(ctx context.Context, flags clientFlags) (string, error) {
	var errs []error
	for _, gateway := range flags.urls {
		var offer api.SignInOffer
		err := callWithoutToken(ctx, gateway, flags.caFile, http.MethodGet, "/api/v1/signin/offer", nil, &offer)
		if err == nil && offer.Provider != "" {
			return baseURL(gateway), nil
		}
		errs = append(errs, cmp.Or(err, fmt.Errorf("%s has no --oidc-issuer, so nobody can sign in there", gateway)))
	}
	return "", cmp.Or(errors.Join(errs...), errors.New("give --url"))
}

func callWithoutToken(ctx context.Context, gateway, caFile, method, path string, in, out any) error {
	c, err := client.New(client.Config{URLs: []string{gateway}, CAFile: caFile})
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	return c.Call(ctx, method, path, in, out)
}

// signInAt sends the engineer to the gateway, and returns the token. The code comes back to a port on loopback, or else is pasted.
func signInAt(ctx context.Context, cmd *cobra.Command, gateway, caFile string, openBrowser bool) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	verifier, tokens := oauth2.GenerateVerifier(), make(chan string, 1)
	collect := func(address *url.URL) error {
		var reply api.SignInToken
		proof := api.SignInProof{Code: address.Query().Get("code"), Verifier: verifier}
		if proof.Code == "" {
			return errors.New("that address has no code")
		}
		if err := callWithoutToken(ctx, gateway, caFile, http.MethodPost, "/api/v1/signin/token", proof, &reply); err != nil {
			return err
		}
		select {
		case tokens <- reply.Token:
		default: // It came both ways.
		}
		return nil
	}
	server := &http.Server{ReadHeaderTimeout: adminTimeout, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := collect(r.URL); err != nil {
			http.Error(w, "Signing in failed: "+err.Error(), http.StatusBadRequest)
			return
		}
		fmt.Fprintln(w, "The terminal is signed in. You can close this tab.")
	})}
	go func() { _ = server.Serve(listener) }() // It ends with Shutdown.
	defer func() {
		grace, cancel := context.WithTimeout(ctx, time.Second) // The browser gets its reply.
		defer cancel()
		_ = server.Shutdown(grace)
	}()

	address := fmt.Sprintf("%s/api/v1/signin?port=%d&challenge=%s", gateway, listener.Addr().(*net.TCPAddr).Port, oauth2.S256ChallengeFromVerifier(verifier))
	fmt.Fprintf(cmd.ErrOrStderr(), "Sign in at:\n\n  %s\n\nA browser on another machine ends at an address on 127.0.0.1 that does not load. Paste that address here.\n", address)
	if openBrowser {
		startBrowser(address)
	}
	go readPasted(cmd.InOrStdin(), cmd.ErrOrStderr(), collect) // A read of the terminal cannot be cancelled, so it ends with the program.
	select {
	case token := <-tokens:
		return token, nil
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
}

func readPasted(in io.Reader, problems io.Writer, collect func(*url.URL) error) {
	for lines := bufio.NewScanner(in); lines.Scan(); {
		address, err := url.Parse(strings.TrimSpace(lines.Text()))
		if err == nil {
			err = collect(address)
		}
		if err == nil {
			return
		}
		fmt.Fprintln(problems, "shardlight:", term.SafeLines(err.Error()))
	}
}

// startBrowser reports no failure, since the address has been printed.
func startBrowser(address string) {
	opener := "xdg-open"
	if runtime.GOOS == "darwin" {
		opener = "open"
	}
	if browser := exec.Command(cmp.Or(os.Getenv("BROWSER"), opener), address); browser.Start() == nil {
		_ = browser.Process.Release()
	}
}

func newLogoutCommand() *cobra.Command {
	var flags clientFlags
	cmd := &cobra.Command{
		Use: "logout", Short: "End the sign-in that login made", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			token := savedSignIn(flags.urls)
			if token == "" {
				return errors.New("this terminal is not signed in at " + strings.Join(flags.urls, ", "))
			}
			c, err := flags.clientWith(token)
			if err != nil {
				return err
			}
			if err := forgetSignIn(token); err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), adminTimeout)
			defer cancel()
			err = c.Call(ctx, http.MethodPost, "/api/v1/signout", nil, nil)
			if refused, ok := errors.AsType[*client.Error](err); err != nil && (!ok || refused.StatusCode != http.StatusUnauthorized) { // or it had ended already
				return fmt.Errorf("the sign-in is gone from this machine, but: %w", err)
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "Signed out.")
			return err
		},
	}
	flags.register(cmd)
	return cmd
}

func newWhoamiCommand() *cobra.Command {
	var flags clientFlags
	cmd := &cobra.Command{
		Use: "whoami", Short: "Show your roles, and the datasets that they reach", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := flags.client()
			if err != nil {
				return err
			}
			return printMe(cmd, c)
		},
	}
	flags.register(cmd)
	return cmd
}

func printMe(cmd *cobra.Command, c *client.Client) error {
	ctx, cancel := context.WithTimeout(cmd.Context(), adminTimeout)
	defer cancel()
	var me api.Me
	if err := c.Call(ctx, http.MethodGet, "/api/v1/me", nil, &me); err != nil {
		return err
	}
	list := func(names []string) string { return cmp.Or(strings.Join(names, ", "), "none") }
	text := "name     " + cmp.Or(me.Name, "none: this cluster has no credentials") + "\n"
	if me.SignedIn {
		text += "groups   " + list(me.Groups) + "\n"
	}
	text += fmt.Sprintf("roles    %s\nreads    %s\nwrites   %s\n", list(me.Roles), list(me.Read), list(me.Write))
	if !me.Expires.IsZero() {
		text += "expires  " + me.Expires.Format(time.RFC3339) + "\n"
	}
	_, err := io.WriteString(cmd.OutOrStdout(), term.SafeLines(text))
	return err
}
