from pathlib import Path

PROGRAMS = Path(__file__).with_name("programs")
