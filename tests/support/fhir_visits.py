"""Generates a synthetic visit as a record, and as FHIR R4 resources in one of its equivalent layouts."""

import base64
import itertools
import uuid

from tests.data.test_fhir import create_concept

COLUMNS = ("text:text", "hr:number", "temp:number", "sbp:number", "age:number")
SENTENCES = ("chest pain", "sore throat for two days", "no fever", "syncope", "ankle sprain", "lives alone")


def create_attachment(text, content_type="text/plain", encode=base64.b64encode):
    return {"attachment": {"contentType": content_type, "data": encode(text.encode()).decode()}}


def create_relation(code, target):
    return {"relatesTo": [{"code": code, "target": {"reference": f"DocumentReference/{target['id']}"}}]}


class GeneratedVisit:
    def __init__(self, generator):
        self._generator, self._minutes = generator, itertools.count(1)
        self.patient = {"resourceType": "Patient", "id": self._create_id(), "birthDate": "1961-02-03"}
        self.encounter = {"resourceType": "Encounter", "id": (encounter_id := self._create_id())}
        self.encounter["identifier"] = [{"system": "https://ehr.example/csn", "value": encounter_id[::-1]}]
        self.encounter["subject"] = {"reference": f"Patient/{self.patient['id']}"}
        if generator.random() < 0.5:
            self.encounter["period"] = {"start": "2026-03-01T10:00:00+01:00"}
        sentences = generator.sample(SENTENCES, generator.randint(1, 3))
        rate, pressure, self.label = (
            generator.randint(60, 170),
            generator.randint(70, 150),
            generator.randint(1, 5),
        )
        self.record = {
            "text": ". ".join(sentences),
            "hr": f"{rate} /min",
            "temp": "37.5-38 Cel",
            "sbp": f"{pressure} mmHg",
            "age": "65 years",
        }
        units = generator.choice(
            [
                {"code": "{beats}/min"},
                {"unit": "/min", "system": "http://snomed.info/sct", "code": "258983007"},
            ]
        )
        component = {"code": create_concept("8480-6"), "valueQuantity": {"value": pressure, "code": "mm[Hg]"}}
        temperatures = {"low": {"value": 37.5, "code": "Cel"}, "high": {"value": 38, "code": "Cel"}}
        self.children = [
            *self._create_texts(sentences),
            self.create_observation("8867-4", valueQuantity={"value": rate} | units),
            self.create_observation("8310-5", valueRange=temperatures),
            self.create_observation("85354-9", component=[component]),
            self.create_observation("75636-1", valueInteger=self.label),
            self.create_observation(
                "8867-4", valueInteger=30, status=generator.choice(["cancelled", "entered-in-error"])
            ),
        ]

    def _create_id(self):
        return str(uuid.UUID(int=self._generator.getrandbits(128)))

    def _create_time(self):
        minute = next(self._minutes)
        return self._generator.choice(
            [f"2026-03-01T10:{minute:02}:00+01:00", f"2026-03-01T09:{minute:02}:00Z"]
        )

    def _create_reference(self):
        name, identifier = self.encounter["id"], self.encounter["identifier"][0]
        urls = [f"Encounter/{name}", f"urn:uuid:{name}", f"https://ehr.example/Encounter/{name}/_history/3"]
        urls.append(f"Encounter?identifier={identifier['system']}|{identifier['value']}")
        return self._generator.choice([*({"reference": url} for url in urls), {"identifier": identifier}])

    def create_observation(self, code, **fields):
        return {
            "resourceType": "Observation",
            "id": self._create_id(),
            "code": create_concept(code),
            "subject": self.encounter["subject"],
            "encounter": self._create_reference(),
            "effectiveDateTime": self._create_time(),
        } | fields

    def create_document(self, text, **fields):
        generator = self._generator
        content = [create_attachment(text, encode=generator.choice([base64.b64encode, base64.encodebytes]))]
        content += generator.sample(
            [create_attachment(f"<p>{text}</p>", "text/html"), create_attachment("%PDF", "application/pdf")],
            generator.randint(0, 2),
        )
        references = [
            self._create_reference(),
            {"reference": "EpisodeOfCare/7"},
            {"reference": "Encounter/x"},
        ]
        return {
            "resourceType": "DocumentReference",
            "id": self._create_id(),
            "type": create_concept("54094-8"),
            "subject": self.encounter["subject"],
            "date": self._create_time(),
            "context": {"encounter": generator.sample(references, 3)},
            "content": generator.sample(content, len(content)),
        } | fields

    def _create_texts(self, sentences):
        generator = self._generator
        if generator.random() < 0.3:
            return [self.create_observation("8661-1", valueString=text) for text in sentences]
        draft = self.create_document("cardiac arrest")
        note = self.create_document(sentences[0], **create_relation("replaces", draft))
        addendum_type = {"type": create_concept("55107-7")}
        fields = generator.choice(
            [{}, create_relation("appends", note), create_relation("appends", note) | addendum_type]
        )
        return [draft, note, *(self.create_document(text, **fields) for text in sentences[1:])]

    def list_resources(self):
        """Return them in a new order, and some of them twice."""
        resources = [self.encounter, self.patient, *self.children, *self._generator.sample(self.children, 2)]
        return self._generator.sample(resources, len(resources))

    def create_call(self):
        resources = self.list_resources()
        observations, documents = (
            {
                "resourceType": "Bundle",
                "entry": [{"resource": r} for r in resources if r["resourceType"] == name],
            }
            for name in ("Observation", "DocumentReference")
        )
        prefetch = {"observations": observations, "documents": documents}
        return {
            "hook": "patient-view",
            "hookInstance": self._create_id(),
            "context": {"patientId": self.patient["id"], "encounterId": self.encounter["id"]},
            "prefetch": {"encounter": self.encounter, "patient": self.patient, **prefetch},
        }
