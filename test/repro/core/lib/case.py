"""Helpers that the cases share."""

from typing import Any

Event = dict[str, Any]


def require(condition: object, message: str) -> None:
    """Raises a harness error unless condition holds."""
    if not condition:
        raise RuntimeError(message)


def describe_event(event: Event) -> str:
    return f"{event['slot']} {event['type']} {event['status']}/{event.get('reason')} {event.get('validators')}"
