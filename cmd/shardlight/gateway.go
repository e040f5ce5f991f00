package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/auth/signin"
	"github.com/shardlight/shardlight/internal/cluster/member"
	"github.com/shardlight/shardlight/internal/server/gateway"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
)

func init() { commands = append(commands, newGatewayCommand) }

const remotesDirUsage = "the `DIR` with the token_file and ca_file of each remote cluster in the settings"

func newGatewayCommand() *cobra.Command {
	var (
		flags                member.Flags
		config               gateway.Config
		zone                 string
		ingestMiB, searchMiB uint16
	)
	cmd := &cobra.Command{
		Use:   "gateway",
		Short: "Run a gateway, which takes logs and answers searches",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			config.SyslogZone, err = time.LoadLocation(zone)
			if err != nil {
				return fmt.Errorf("--syslog-zone: %w", err)
			}
			config.IngestMemoryBytes, config.SearchMemoryBytes = int(ingestMiB)<<20, int(searchMiB)<<20
			env, err := member.Start(flags)
			if err != nil {
				return err
			}
			defer env.Close()
			return gateway.Run(cmd.Context(), env, config)
		},
	}
	set := cmd.Flags()
	flags.Register(set, member.Gateway)
	set.StringVar(&config.OTLPListen, "otlp-grpc-listen", "", "address for OTLP over gRPC, such as :4317 (default: off)")
	set.StringVar(&config.SyslogListen, "syslog-listen", "", "address for syslog over TCP, such as :6514 (default: off)")
	set.StringVar(&config.RELPListen, "relp-listen", "", "address for RELP, such as :2514 (default: off)")
	set.StringVar(&zone, "syslog-zone", "UTC", "time zone of syslog times that name none, such as Europe/Berlin")
	set.StringVar(&config.ElasticVersion, "elastic-version", intake.DefaultElasticVersion, "version that Elasticsearch clients are told")
	set.StringVar(&config.UserHeader, "user-header", guard.DefaultUserHeader, "header in which a single-sign-on proxy, with a proxy token, names the user")
	set.StringVar(&config.SignIn.Issuer, "oidc-issuer", "", "let engineers sign in at the OpenID Connect provider with this `URL` (default: off)")
	set.StringVar(&config.SignIn.ClientID, "oidc-client-id", "", "the `ID` under which the cluster is registered at that provider")
	set.StringVar(&config.SignIn.ClientSecretFile, "oidc-client-secret-file", "", "read that client's secret from `FILE`")
	set.StringVar(&config.SignIn.GroupsClaim, "oidc-groups-claim", "groups", "the claim that lists an engineer's groups")
	set.StringVar(&config.SignIn.RedirectURL, "oidc-redirect-url", "", "the `URL` of "+signin.CallbackPath+", behind a proxy (default: at the host that the browser asked for)")
	set.StringVar(&config.RemotesDir, "remotes-dir", "", remotesDirUsage)
	set.BoolVar(&config.PartialWhenCutOff, "partial-when-cut-off", false, "answer partial whenever neither control nor every node is in reach, in case this gateway is removed while it runs")
	set.BoolVar(&config.Distant, "distant", false, "this gateway is meant to be far from the nodes, so never take it out as slow")
	set.Uint16Var(&ingestMiB, "ingest-memory-mib", ingest.DefaultMemoryBytes>>20, "memory for requests that are being saved")
	set.BoolVar(&config.NoRaces, "no-races", false, "never use idle nodes to race the last shards of a search, which shortens the slowest searches")
	set.BoolVar(&config.NoRaces, "no-standbys", false, "")
	_ = set.MarkDeprecated("no-standbys", "use --no-races") // The flag exists.
	set.Uint16Var(&searchMiB, "search-memory-mib", 0, "memory for lines that searches are merging (default: 320, and more in proportion past 600 shards)")
	return cmd
}
