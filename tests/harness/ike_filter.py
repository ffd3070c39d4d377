"""Drops chosen IKE messages at a device, so that a test decides the order of exchanges."""

from dataclasses import dataclass

from harness.namespace import NetworkNamespace
from harness.traffic_history import NAT_T_PORT, Exchange


@dataclass(frozen=True)
class Messages:
    exchange: Exchange
    is_from_device: bool
    is_response: bool

    def format_rule(self) -> str:
        """The offsets are in bits from the UDP header: the marker, the type and the flag."""
        return (f"add rule ip ike {'output' if self.is_from_device else 'input'} "
                f"udp dport {NAT_T_PORT} @th,64,32 0 @th,240,8 {self.exchange.value} "
                f"@th,248,8 & 0x20 == {0x20 if self.is_response else 0} drop")


def set_dropped_messages(device: NetworkNamespace, *dropped: Messages) -> None:
    """Replace the earlier rules in one transaction."""
    chains = [f"add chain ip ike {hook} {{ type filter hook {hook} priority 0 ; }}"
              for hook in ("input", "output")]
    commands = ["add table ip ike", *chains, "flush table ip ike",
                *(messages.format_rule() for messages in dropped)]
    device.run_commands("nft " + " ; ".join(commands))
