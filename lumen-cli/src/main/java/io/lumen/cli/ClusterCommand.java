package io.lumen.cli;

import picocli.CommandLine.Command;

@Command(
    name = "cluster",
    description = "Start and stop node processes on this machine.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {"%nExample:", "  lumen cluster start --directory data --nodes 9"},
    subcommands = {ClusterStartCommand.class, ClusterStopCommand.class})
final class ClusterCommand {}
