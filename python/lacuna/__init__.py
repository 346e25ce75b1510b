"""Ask a Lacuna archive, and get pandas frames with bounds beside each value. See docs/reference/clients.md."""

from lacuna._client import Client
from lacuna._connection import LacunaError

__all__ = ["Client", "LacunaError"]
