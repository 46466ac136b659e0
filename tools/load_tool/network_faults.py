"""Partitions, packet loss and rate limits between the network namespaces of a station."""

from load_tool.station import LocalStation, Node, run_command

TABLE = "inet load_tool"
LOSS_RESOLUTION = 1_000_000
MAX_SEGMENT_COUNT = 65535  # The kernel's default for segmentation offload.


def list_link_ends(station: LocalStation, node: Node) -> list[tuple[str, str]]:
    """Returns the namespace and the interface of each end of the node's link."""
    return [
        (node.entry["namespace"], node.entry["interface"]),
        (station.cluster["switch_namespace"], node.entry["switch_interface"]),
    ]


class NetworkFaults:
    """Changes only the namespaces of `station`. Client traffic is never cut off or dropped."""

    def __init__(self, station: LocalStation) -> None:
        self._station = station
        self._cut_links: set[tuple[Node, Node]] = set()  # (sender, receiver)
        self._loss_fraction_by_node: dict[Node, float] = {}

    def add_partition(self, nodes: list[Node], peers: list[Node], *, is_one_way: bool) -> None:
        """Drops what `nodes` send to `peers`, and unless `is_one_way` the reverse too."""
        links = {(node, peer) for node in nodes for peer in peers if peer not in nodes}
        self._cut_links |= links if is_one_way else links | {link[::-1] for link in links}
        self._install_rules()

    def heal_partitions(self, nodes: list[Node]) -> None:
        healed_links = {link for link in self._cut_links if set(link) & set(nodes)}
        if healed_links:
            self._cut_links -= healed_links
            self._install_rules()

    def set_packet_loss(self, nodes: list[Node], fraction: float) -> None:
        """Drops `fraction` of the Ethernet frames to and from each of `nodes`."""
        self._loss_fraction_by_node |= dict.fromkeys(nodes, fraction)
        # Unless the switch segments it, a packet of up to 44 frames is dropped or kept as a whole.
        segment_count = 1 if any(self._loss_fraction_by_node.values()) else MAX_SEGMENT_COUNT
        script = "".join(
            f"link set dev {node.entry['switch_interface']} gso_max_segs {segment_count}\n"
            for node in self._station.nodes
        )
        namespace = self._station.cluster["switch_namespace"]
        run_command("ip", "-netns", namespace, "-batch", "-", input_text=script)
        self._install_rules()

    def set_link_rate(self, node: Node, mbit_per_s: float) -> None:
        """Limits both directions of the node's link."""
        burst_bytes = max(int(mbit_per_s * 125), 16384)  # 1 ms of traffic.
        for namespace, interface in list_link_ends(self._station, node):
            replace = ("tc", "-netns", namespace, "qdisc", "replace", "dev", interface, "root")
            # A tbf that is changed in place keeps its queue, in which one packet larger than the
            # new burst blocks the link for good.
            run_command(*replace, "pfifo")
            rate = f"{mbit_per_s}mbit"
            run_command(*replace, "tbf", "rate", rate, "burst", burst_bytes, "latency", "50ms")

    def _install_rules(self) -> None:
        # Packets are dropped at the receiver: a drop at the sender would fail its system call.
        for receiver in self._station.nodes:
            rules = [self._format_rule(sender, receiver) for sender in self._station.nodes]
            script = (
                f"table {TABLE}\ndelete table {TABLE}\ntable {TABLE} {{\nchain input {{\n"
                f"type filter hook input priority 0\n{''.join(rules)}}}\n}}\n"
            )
            namespace = receiver.entry["namespace"]
            run_command("ip", "netns", "exec", namespace, "nft", "-f", "-", input_text=script)

    def _format_rule(self, sender: Node, receiver: Node) -> str:
        source = f"ip saddr {sender.entry['address']}"
        loss_fraction = max(self._loss_fraction_by_node.get(node, 0) for node in (sender, receiver))
        if sender is receiver:
            return ""
        if (sender, receiver) in self._cut_links or loss_fraction >= 1:
            return f"{source} drop\n"
        threshold = int(loss_fraction * LOSS_RESOLUTION)
        return f"{source} numgen random mod {LOSS_RESOLUTION} < {threshold} drop\n" * (
            threshold > 0
        )
